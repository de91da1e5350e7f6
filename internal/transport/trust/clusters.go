package trust

import (
	"slices"
	"sync"
)

// localClusters is process-wide because access.Protect wraps a handler without a reference to any host. An entry
// outlives its host: a handler can serve a state machine's data after Host.Close.
var localClusters struct {
	mutex sync.RWMutex
	ids   []string
}

// RegisterCluster records that this process has opened a host of the cluster.
func RegisterCluster(clusterID string) {
	localClusters.mutex.Lock()
	defer localClusters.mutex.Unlock()
	if !slices.Contains(localClusters.ids, clusterID) {
		localClusters.ids = append(localClusters.ids, clusterID)
	}
}

// ListClusters returns the ids given to RegisterCluster. The caller must not modify the result.
func ListClusters() []string {
	localClusters.mutex.RLock()
	defer localClusters.mutex.RUnlock()
	return localClusters.ids
}
