package trust

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"sync"
)

// LocalHost is what an open host knows about the certificates of its cluster.
type LocalHost struct {
	Cluster          Cluster
	IsDecommissioned func(hostID uint64) bool
}

// registry is process-wide because access.Protect wraps a handler without a reference to any host. Its slices are
// replaced or appended to, never modified in place.
var registry struct {
	mutex sync.RWMutex
	hosts []*LocalHost
	// A cluster id outlives its host: a handler can serve a state machine's data after Host.Close.
	clusterIDs []string
}

// RegisterHost records that this process has opened host, which calls unregister when it closes.
func RegisterHost(host *LocalHost) (unregister func()) {
	registry.mutex.Lock()
	defer registry.mutex.Unlock()
	registry.hosts = append(registry.hosts, host)
	if !slices.Contains(registry.clusterIDs, host.Cluster.ID) {
		registry.clusterIDs = append(registry.clusterIDs, host.Cluster.ID)
	}
	return func() {
		registry.mutex.Lock()
		defer registry.mutex.Unlock()
		registry.hosts = slices.DeleteFunc(slices.Clone(registry.hosts), func(other *LocalHost) bool { return other == host })
	}
}

// ListClusters returns the clusters of which this process has opened a host. The caller must not modify the result.
func ListClusters() []string {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	return registry.clusterIDs
}

func listOpenHosts() []*LocalHost {
	registry.mutex.RLock()
	defer registry.mutex.RUnlock()
	return registry.hosts
}

// AddHookIdentities returns certificate, or a copy that also has the URIs of the identities which the hooks of the open
// hosts grant it. Every later check then treats both kinds of certificates alike. A hook that panics grants nothing.
func AddHookIdentities(certificate *x509.Certificate) *x509.Certificate {
	result := certificate
	for _, host := range listOpenHosts() {
		identities, _ := host.Cluster.listHookIdentities(certificate)
		for _, identity := range identities {
			result = new(*result)
			result.URIs = append(slices.Clip(result.URIs), identity.MakeURI())
		}
	}
	return result
}

// RefuseDecommissioned returns an error if certificate names a host that this process knows to be decommissioned.
func RefuseDecommissioned(certificate *x509.Certificate) error {
	for _, identity := range ListIdentities(certificate) {
		hostID, err := strconv.ParseUint(identity.Name, 10, 64)
		if identity.Kind != KindHost || err != nil {
			continue
		}
		for _, host := range listOpenHosts() {
			if host.Cluster.ID == identity.ClusterID && host.IsDecommissioned(hostID) {
				return fmt.Errorf("host %d is decommissioned", hostID)
			}
		}
	}
	return nil
}
