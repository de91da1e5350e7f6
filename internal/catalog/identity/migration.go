package identity

import (
	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// RecordMigration gives an intact directory of format 1 without groups its first registry. It must precede NewRegistry,
// so that the batch which replaces that format also stores that the directory is no empty one.
func RecordMigration(stored *wire.StoredHost) {
	if stored.WasIntactFormat1 && stored.State.Incarnation == 0 {
		stored.State.Registry = catalogstate.EncodeJSON(&Content{IsFromFormat1: true})
	}
}
