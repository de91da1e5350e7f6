package diagnosis

import (
	"errors"

	"github.com/lorimer-scheduling/termraft"
)

// CatalogState summarizes a host's view of the catalog.
type CatalogState string

// The states of the catalog. Groups are created only in the last.
const (
	CatalogNotInitialized CatalogState = "not_initialized"
	CatalogNoMajority     CatalogState = "no_majority"
	CatalogFilling        CatalogState = "filling"
	CatalogAvailable      CatalogState = "available"
)

// GetCatalogState classifies status. A host without a replica of the catalog knows only the result of its last request.
func GetCatalogState(status termraft.CatalogStatus) CatalogState {
	switch {
	case !status.Initialized:
		return CatalogNotInitialized
	case errors.Is(status.Err, termraft.ErrCatalogUnavailable), status.Replica != nil && status.Replica.Leader == 0:
		return CatalogNoMajority
	case status.Err != nil:
		return CatalogFilling
	}
	return CatalogAvailable
}
