package trust

import (
	"crypto/x509"
	"fmt"
	"strconv"
	"sync"
)

// decommissionCheck is what one open host knows about its cluster.
type decommissionCheck struct {
	clusterID        string
	isDecommissioned func(hostID uint64) bool
}

// decommissionChecks is a set of *decommissionCheck. It is process-wide for the same reason as localClusters.
var decommissionChecks sync.Map

// RegisterDecommissionCheck makes RefuseDecommissioned consult isDecommissioned, until unregister is called.
func RegisterDecommissionCheck(clusterID string, isDecommissioned func(hostID uint64) bool) (unregister func()) {
	check := &decommissionCheck{clusterID, isDecommissioned}
	decommissionChecks.Store(check, nil)
	return func() { decommissionChecks.Delete(check) }
}

// RefuseDecommissioned returns an error if certificate names a host that this process knows to be decommissioned.
func RefuseDecommissioned(certificate *x509.Certificate) error {
	for _, identity := range ListIdentities(certificate) {
		hostID, err := strconv.ParseUint(identity.Name, 10, 64)
		if identity.Kind != KindHost || err != nil {
			continue
		}
		for key := range decommissionChecks.Range {
			if check := key.(*decommissionCheck); check.clusterID == identity.ClusterID && check.isDecommissioned(hostID) {
				return fmt.Errorf("host %d is decommissioned", hostID)
			}
		}
	}
	return nil
}
