package termrafttest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// DataDir is the path of each host's data directory on its disk.
const DataDir = "/data"

var errCrashed = errors.New("the host has crashed")

// process is one run of a host, from its start to its stop or crash.
type process struct {
	host     *termraft.Host
	listener net.Listener
	// context is done once the process has crashed.
	context       context.Context
	crash         context.CancelFunc
	closeDatabase func()
}

func getAddress(id termraft.HostID) string { return fmt.Sprintf("host%d.invalid:1", id) }

// StartHost starts a host that is down, on its current disk, and starts its groups with new state machines.
func (c *Cluster[M]) StartHost(id termraft.HostID) {
	c.t.Helper()
	if err := c.startHost(id); err != nil {
		c.t.Fatalf("termrafttest: start host %d: %v", id, err)
	}
}

func (c *Cluster[M]) startHost(id termraft.HostID) (err error) {
	if c.GetHost(id) != nil {
		return errors.New("it is running")
	}
	p := &process{}
	p.context, p.crash = context.WithCancel(context.Background())
	database, err := c.openHostDatabase(id)
	if err != nil {
		return err
	}
	p.closeDatabase = func() { c.closeDatabase(database) }
	if p.listener, err = c.network.Listen(getAddress(id)); err != nil {
		return err
	}
	if p.host, err = termraft.Open(c.newHostConfig(id, p)); err != nil {
		return err
	}
	for group := 1; group <= c.config.GroupCount && err == nil; group++ {
		_, err = p.host.StartGroup(c.NewGroupConfig(id, termraft.GroupID(group)))
	}
	c.lockNode(id).process = p
	c.mutex.Unlock()
	return err
}

func (c *Cluster[M]) newHostConfig(id termraft.HostID, p *process) termraft.Config {
	output := writerFunc(func(line []byte) {
		if p.context.Err() == nil {
			c.writeOutput(c.t.Logf, "%s", bytes.TrimSpace(line))
		}
	})
	config := termraft.Config{
		ClusterID: "termrafttest", HostID: id, DataDir: DataDir, Peers: make(map[termraft.HostID]string),
		ElectionTimeout: c.config.ElectionTimeout, Listener: p.listener, InsecurePlaintext: true,
		Logger: slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{Level: slog.LevelWarn})),
		FS: vfs.WithFaults(c.GetDisk(id), func(operation vfs.Operation, path string) error {
			return c.injectDiskFault(id, p, operation, path)
		}),
		Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			if p.context.Err() != nil {
				return nil, errCrashed
			}
			conn, err := c.network.Dial(ctx, getAddress(id), address)
			if err == nil && p.context.Err() != nil {
				return nil, errors.Join(errCrashed, conn.Close())
			}
			return conn, err
		},
	}
	for _, peer := range c.GetHostIDs() {
		config.Peers[peer] = getAddress(peer)
	}
	if c.config.ConfigureHost != nil {
		c.config.ConfigureHost(&config)
	}
	handlers := []slog.Handler{stuckJobHandler{report: func(details string) {
		c.reportViolation("a job outlives its term on host %d:%s", id, details)
	}}}
	if config.Logger != nil {
		handlers = append(handlers, config.Logger.Handler())
	}
	config.Logger = slog.New(slog.NewMultiHandler(handlers...))
	return config
}

// takeProcess marks a host as down, and returns its process if it was running.
func (c *Cluster[M]) takeProcess(id termraft.HostID) *process {
	n := c.lockNode(id)
	defer c.mutex.Unlock()
	p := n.process
	n.process = nil
	return p
}

func (c *Cluster[M]) closeProcess(p *process) {
	if err := p.host.Close(); err == nil || p.context.Err() != nil {
		p.closeDatabase()
	} else {
		c.reportViolation("host %d does not close; a job may outlive its term: %v", p.host.ID(), err)
	}
}

// StopHost closes a host, which hands its leaderships over first. It does nothing if the host is down.
func (c *Cluster[M]) StopHost(id termraft.HostID) {
	if p := c.takeProcess(id); p != nil {
		c.closeProcess(p)
	}
}

// CrashHost cuts a host's power: its connections are reset, and its disk loses unsynced data. The host's jobs are
// cancelled and its calls fail shortly afterwards, without any effect on the cluster. It does nothing if the host is down.
func (c *Cluster[M]) CrashHost(id termraft.HostID) {
	p := c.takeProcess(id)
	if p == nil {
		return
	}
	p.crash()
	_ = p.listener.Close() // the test may have closed the host
	c.network.Reset(getAddress(id))
	n := c.lockNode(id)
	// No sync succeeds after CloseAll, so the clone holds everything that the process takes for durable.
	n.disk.CloseAll()
	n.disk = n.disk.Clone()
	n.disk.Crash(c.random)
	if n.databaseDisk != nil { // after the log, so that it holds whatever the log takes for synced
		n.databaseDisk = n.databaseDisk.CloneAfterPowerLoss(c.random)
	}
	c.mutex.Unlock()
	groups := p.host.Groups()
	for _, group := range groups {
		_ = group.Stop(p.context) // the context is done, so the stop continues in the background
	}
	c.crashedHosts.Go(func() { c.closeProcess(p) })
	c.crashedHosts.Go(func() { c.checkJobsEnd(id, groups) })
}

// checkJobsEnd reports the stuck jobs of a crashed host, which closes before it could log them.
func (c *Cluster[M]) checkJobsEnd(id termraft.HostID, groups []*termraft.Group) {
	ctx, cancel := context.WithTimeout(context.Background(), 3*c.config.ElectionTimeout)
	defer cancel()
	for _, group := range groups {
		if group.Stop(ctx) == nil {
			continue
		}
		for _, job := range group.Jobs() {
			if job.State == termraft.JobStopping || job.State == termraft.JobStuck {
				c.reportViolation("a job outlives its term on host %d, which has crashed: group=%d job=%s", id, group.ID(), job.Name)
			}
		}
	}
}

// RestartHost crashes a host, if it is running, and starts it again.
func (c *Cluster[M]) RestartHost(id termraft.HostID) {
	c.t.Helper()
	c.CrashHost(id)
	c.StartHost(id)
}
