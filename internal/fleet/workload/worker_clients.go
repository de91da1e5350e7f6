package workload

import (
	"maps"
	"runtime/debug"
	"slices"

	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	// seedCount is the number of addresses that a worker starts with.
	seedCount = 3
	// workerGCPercent makes collections rare. Each scans the stacks of thousands of clients, which real workers do not share.
	workerGCPercent = 300
)

// workerClients gives each worker a client of its own while the load runs, as if it were a process on another machine.
type workerClients struct {
	config    scheduler.ClientConfig
	addresses []string
	clients   []*scheduler.Client
}

// newWorkerClients takes the timeouts, the TLS configuration and the possible seeds from shared.
func newWorkerClients(shared scheduler.ClientConfig) *workerClients {
	w := &workerClients{config: shared}
	w.config.Addresses, w.config.Placement, w.config.ReadFromAnyReplica = nil, nil, false
	for _, host := range slices.Sorted(maps.Keys(shared.Addresses)) {
		w.addresses = append(w.addresses, shared.Addresses[host])
	}
	return w
}

// open creates the clients of the driver's workers. None of them connects before its first request.
func (w *workerClients) open(d *Driver) (err error) {
	debug.SetGCPercent(workerGCPercent)
	for _, each := range d.selectWorkers(func(*worker) bool { return true }) {
		config, first := w.config, d.random.IntN(len(w.addresses))
		for offset := range min(seedCount, len(w.addresses)) {
			config.Seeds = append(config.Seeds, w.addresses[(first+offset)%len(w.addresses)])
		}
		if each.worker.client, err = scheduler.NewClient(config); err != nil {
			return err
		}
		w.clients = append(w.clients, each.worker.client)
	}
	return nil
}

// close disconnects the workers. It does nothing if w is nil.
func (w *workerClients) close() {
	if w != nil {
		for _, client := range w.clients {
			_ = client.Close()
		}
	}
}
