package storage

import (
	"strings"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A header with a tagged field makes the backup one of backupVersion.
func (h *BackupHeader) visitFields(c *wire.FieldCodec) {
	c.VisitBool(wire.Ignorable(1), &h.IsProtocol6Finalized)
	c.VisitBool(wire.Ignorable(2), &h.ListsOmittedGroups)
	wire.VisitList(c, wire.Ignorable(3), &h.OmittedGroups)
	c.VisitBool(wire.Required(4), &h.IsProtocol7Finalized)
	wire.VisitUvarint(c, wire.Ignorable(5), &h.MaxRecordedTerm)
}

// A group with a tagged field, also in its snapshot's description, is stored as backupRecordTaggedGroup.
func (g *BackupGroup) visitFields(c *wire.FieldCodec) {
	c.VisitBool(wire.Required(1), &g.IsPinned)
	zones := []byte(strings.Join(g.LeaderZones, "\n")) // a zone has no control character
	if c.VisitBytes(wire.Ignorable(2), &zones); len(zones) > 0 {
		g.LeaderZones = strings.Split(string(zones), "\n")
	}
}
