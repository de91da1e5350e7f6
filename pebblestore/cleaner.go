package pebblestore

import "github.com/cockroachdb/pebble/v2"

// nonRecyclingCleaner makes Pebble delete a flushed log. By default it keeps three for reuse, so that a flush takes
// the space of its tables, and frees none.
//
// Pebble's only switch for that is an unexported method of ArchiveCleaner. The other methods are those of DeleteCleaner,
// which is embedded at a lesser depth.
type nonRecyclingCleaner struct {
	pebble.DeleteCleaner
	noRecyclingMarker
}

type noRecyclingMarker struct{ pebble.ArchiveCleaner }
