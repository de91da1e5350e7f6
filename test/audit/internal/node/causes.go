package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft"
)

// knownCauses lists the errors that the controller's rules ask for.
var knownCauses = []error{
	termraft.ErrHalted, termraft.ErrDiverged, termraft.ErrAppVersion, termraft.ErrClusterExists,
	termraft.ErrSequenceReused, termraft.ErrClientEvicted, termraft.ErrGroupExists,
}

// Causes carries the results of errors.Is from a node to the controller, with one bit for each of knownCauses.
type Causes uint64

// ListCauses returns the causes that err wraps.
func ListCauses(err error) (causes Causes) {
	for i, cause := range knownCauses {
		if errors.Is(err, cause) {
			causes |= 1 << i
		}
	}
	return causes
}

// Includes reports whether the error has wrapped cause. It panics for one that no node reports.
func (c Causes) Includes(cause error) bool {
	i := slices.Index(knownCauses, cause)
	if i < 0 {
		panic(fmt.Sprintf("knownCauses lacks %q", cause))
	}
	return c&(1<<i) != 0
}
