package sim

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// catalogMachine is the production state machine of the catalog, observed by the checker.
type catalogMachine struct {
	*catalogstate.State
	replica *replica
}

// catalogContent is the part of the catalog's snapshot that the checker reads.
type catalogContent struct {
	IsCollectingHostReports bool                                      `json:"filling"`
	Hosts                   map[wire.HostID]catalogstate.HostRecord   `json:"hosts"`
	Groups                  map[wire.GroupID]catalogstate.GroupRecord `json:"-"`
}

// Apply implements apply.StateMachine.
func (m *catalogMachine) Apply(position wire.Position, data []byte) any {
	h, lineage := m.replica.process.host, m.replica.lineage
	value := m.State.Apply(position, data)
	entry := appliedEntry{term: position.Term}
	if position.Index%uint64(4+len(h.cluster.groups)) == 0 { // the cost of an encoding grows with the group count
		entry.chain = wire.UpdateChecksum(0, m.encodeState())
	}
	earlier, exists := lineage.applied[position.Index]
	if exists && earlier != entry {
		h.world.fail("P2", "the catalog of host %d diverges at index %d", h.id, position.Index)
	}
	lineage.applied[position.Index] = entry
	if !exists && bytes.Contains(data, []byte(`"destroy"`)) {
		m.recordForcedDestructions()
	}
	if !exists && h.world.settings.isManaged && bytes.Contains(data, []byte(`"actions"`)) &&
		h.cluster == h.world.clusterRecord {
		m.recordPlacement()
	}
	return value
}

// recordForcedDestructions notes which lineages the operator has given up. The call itself names only the group id.
func (m *catalogMachine) recordForcedDestructions() {
	content := m.readContent()
	for _, g := range m.replica.process.host.cluster.groups {
		for _, lineage := range content.Groups[g.id].DestroyedLineages {
			if g.operation == operationForcedDestroy {
				g.getLineage(lineage).isGivenUp = true
			}
		}
	}
}

func (m *catalogMachine) encodeState() []byte {
	var buffer bytes.Buffer
	snapshot, err := m.Snapshot()
	if err == nil {
		_, err = snapshot.WriteTo(&buffer)
	}
	if err != nil {
		m.replica.process.host.world.fail("catalog", "encode the state: %v", err)
	}
	return buffer.Bytes()
}

func (m *catalogMachine) readContent() (content catalogContent) {
	var snapshot struct {
		Header []byte
		Groups []catalogstate.GroupRecord
	}
	err := gob.NewDecoder(bytes.NewReader(m.encodeState())).Decode(&snapshot)
	if err = errors.Join(err, json.Unmarshal(snapshot.Header, &content)); err != nil {
		m.replica.process.host.world.fail("catalog", "decode the state: %v", err)
	}
	content.Groups = map[wire.GroupID]catalogstate.GroupRecord{}
	for _, record := range snapshot.Groups {
		content.Groups[record.ID] = record
	}
	return content
}
