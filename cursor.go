package termraft

import (
	"fmt"
	"strings"
)

// Cursor is a position among a group's events, and is valid on all its replicas. The zero Cursor starts a watch with the state.
type Cursor struct {
	// Lineage identifies the group's history, which a restore or a recovery replaces.
	Lineage uint64
	// Index and Term are those of an entry.
	Index, Term uint64
	// Ordinal is the number of that entry's events up to the cursor, discarded ones included, or math.MaxUint32 for all.
	Ordinal uint32
}

const cursorFormat = "%x-%d-%d-%d"

// String returns the text of MarshalText.
func (c Cursor) String() string {
	return fmt.Sprintf(cursorFormat, c.Lineage, c.Index, c.Term, c.Ordinal)
}

// MarshalText implements [encoding.TextMarshaler].
func (c Cursor) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (c *Cursor) UnmarshalText(text []byte) error {
	var parsed Cursor
	trimmed := strings.TrimSpace(string(text))
	_, err := fmt.Sscanf(trimmed, cursorFormat, &parsed.Lineage, &parsed.Index, &parsed.Term, &parsed.Ordinal)
	if err != nil || parsed.String() != trimmed {
		return fmt.Errorf("termraft: the cursor is %.100q, expected LINEAGE-INDEX-TERM-ORDINAL from Cursor.MarshalText", text)
	}
	*c = parsed
	return nil
}
