package workload

import (
	"context"
	"maps"
	"runtime/debug"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	// seedCount is the number of addresses that a worker starts with.
	seedCount = 3
	// connectConcurrency keeps the handshakes of a process short enough that no client dials a second host.
	connectConcurrency = 32
	// workerGCPercent makes collections rare. Each scans the stacks of thousands of clients, which real workers do not share.
	workerGCPercent = 300
)

// workerClients gives each worker a client of its own while the load runs, as if it were a process on another machine.
type workerClients struct{ clients []*scheduler.Client }

// newWorkerClients creates a client for each of the driver's workers, during the setup, because that takes seconds on a
// small machine. It takes the timeouts, the TLS configuration and the possible seeds from shared. No client connects
// before its first request.
func newWorkerClients(d *Driver, shared scheduler.ClientConfig) (*workerClients, error) {
	debug.SetGCPercent(workerGCPercent)
	w, hosts := &workerClients{}, slices.Sorted(maps.Keys(shared.Addresses))
	for range d.selectWorkers(func(*worker) bool { return true }) {
		config, first := shared, d.random.IntN(len(hosts))
		config.Addresses, config.Placement, config.ReadFromAnyReplica = nil, nil, false
		for offset := range min(seedCount, len(hosts)) {
			config.Seeds = append(config.Seeds, shared.Addresses[hosts[(first+offset)%len(hosts)]])
		}
		client, err := scheduler.NewClient(config)
		if err != nil {
			w.close()
			return nil, err
		}
		w.clients = append(w.clients, client)
	}
	return w, nil
}

// assignClients makes the driver's workers use their own clients instead of the shared one.
func (w *workerClients) assignClients(d *Driver) {
	for index, each := range d.selectWorkers(func(*worker) bool { return true }) {
		each.worker.client = w.clients[index]
	}
}

// ConnectWorkers renews each worker's lease through its own client, a few at a time, and then starts the watches. It does
// nothing without such clients.
func (d *Driver) ConnectWorkers(ctx context.Context) error {
	if d.workerClients == nil {
		return nil
	}
	d.workerClients.assignClients(d)
	d.hasConnectedWorkers = true
	workers := d.selectWorkers(func(*worker) bool { return true })
	defer d.watchers.startWatches(d)
	return d.repeatUntilApplied(ctx, len(workers), connectConcurrency, func(index int) *operation {
		return d.newRequest(renewLease, workers[index].group, workers[index].worker, history.Now())
	})
}

// close disconnects the workers. It does nothing if w is nil.
func (w *workerClients) close() {
	if w != nil {
		for _, client := range w.clients {
			_ = client.Close()
		}
	}
}
