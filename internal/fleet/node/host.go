package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/fleet/inject"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/fleet/workload"
	"github.com/lorimer-scheduling/termraft/internal/history"
	"github.com/lorimer-scheduling/termraft/internal/testkit/diskfault"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/scheduler"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// pollInterval separates the retries of a step that waits for a condition.
const pollInterval = 20 * time.Millisecond

// host is a termraft host with the reference scheduler.
type host struct {
	*node
	logger        *slog.Logger
	raft          *termraft.Host
	service       *scheduler.Service
	servers       []*remote.Server
	initialShards map[termraft.GroupID]*scheduler.Shard
	// isOpen is closed when the groups have started, and hasRejoined when a restarted host has caught up.
	isOpen, hasRejoined chan struct{}

	// database is nil unless the store is scenario.StorePebble.
	database Database
	// objectQueriers maps the *scheduler.StateMachine of each replica to the objectQuerier of the same replica.
	objectQueriers sync.Map
	// isFinalized is closed when this host has finalized the upgrade. It is nil if that is not its task.
	isFinalized chan struct{}

	ranking      atomic.Pointer[ranking]
	measurements measurements
}

func openHost(ctx context.Context, n *node) (*host, error) {
	startedAt := time.Now()
	h := &host{
		node: n, logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		initialShards: map[termraft.GroupID]*scheduler.Shard{},
		isOpen:        make(chan struct{}), hasRejoined: make(chan struct{}),
	}
	config, err := h.buildConfig()
	if err != nil {
		return nil, err
	}
	if err := h.openStateStore(); err != nil {
		return nil, err
	}
	// A host that restarts during a disk_error or disk_full fault cannot open its directory until the fault ends.
	hasDiskErrors := len(n.Scenario.SelectFaults(n.Host, scenario.DiskError, scenario.DiskFull)) > 0
	h.raft, err = termraft.Open(config)
	for hasDiskErrors && (errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)) && sleepFor(ctx, pollInterval) {
		h.raft, err = termraft.Open(config)
	}
	if err != nil {
		return nil, err
	}
	h.service, err = scheduler.NewService(h.raft, scheduler.Options{
		LeaseDuration: n.Scenario.Lease.Duration(), Logger: h.logger, ConfigureGroup: h.configureGroup,
	})
	if err != nil {
		return nil, err
	}
	if err := h.startGroups(); err != nil {
		return nil, err
	}
	close(h.isOpen)
	if err := h.serveClients(config.TLS); err != nil {
		return nil, err
	}
	h.measurements.recordDuration("host_start_ms", time.Since(startedAt))
	if n.Start != 0 {
		go func() {
			if h.raft.WaitReady(ctx) == nil {
				h.measurements.recordDuration("rejoin_ms", time.Since(startedAt))
				close(h.hasRejoined)
			}
		}()
	}
	return h, nil
}

func (h *host) buildConfig() (termraft.Config, error) {
	s := h.Scenario
	config := termraft.Config{
		ClusterID: h.ClusterID, HostID: workload.GetHostID(h.Host), DataDir: h.DataDirectory,
		Peers: map[termraft.HostID]string{}, ListenAddr: h.Listen.Peer, ElectionTimeout: s.ElectionTimeout.Duration(),
		InsecurePlaintext: !s.TLS && h.IsOffLoopback, Logger: h.logger, FS: vfs.OS(), Zone: s.GetZone(h.Host),
	}
	for peer, addresses := range h.AddressBook {
		config.Peers[workload.GetHostID(peer)] = addresses.Peer
	}
	if s.IsManaged || s.Load == scenario.LoadWorkers {
		config.Metadata = map[string]string{remote.AddressKey: h.AddressBook[h.Host].Client}
	}
	if s.IsManaged {
		h.configureManagedHost(&config)
	} else if h.isSpare() {
		config.OnUnknownGroup = h.joinGroup
	}
	if s.TracesStages {
		config.OnSlowProposal, config.SlowProposalThreshold = h.recordProposal, time.Nanosecond
	}
	dialer := &inject.Dialer{Scenario: s, Host: h.Host, Clock: h.readClock, RelayAddress: h.RelayAddress}
	config.Dial = func(ctx context.Context, peer termraft.HostID, address string) (net.Conn, error) {
		return dialer.DialPeer(ctx, workload.GetHostIndex(peer), address)
	}
	if len(s.SelectFaults(h.Host, scenario.PowerLoss)) > 0 {
		disk, err := diskfault.NewDisk(h.DataDirectory + "-links")
		if err != nil {
			return config, err
		}
		config.FS = disk
		signals := make(chan os.Signal, 1)
		signal.Notify(signals, PowerLossSignal)
		go h.cutPowerOnSignal(signals, disk)
	}
	if h.volume != nil {
		config.FS = diskfault.MountVolume(config.FS, h.volume)
	}
	config.FS = inject.WrapFS(config.FS, s, h.Host, h.readClock)
	var err error
	config.TLS, err = newTLSConfig(h.Config)
	return config, err
}

func (h *host) recordProposal(_ context.Context, proposal termraft.SlowProposal) {
	if proposal.Err == nil && h.readClock() >= 0 {
		h.recorder.RecordProposal(uint64(proposal.Group), history.ProposalTrace{
			Index: proposal.Index, End: history.Now(),
			QueueTime: proposal.QueueTime, CommitTime: proposal.CommitTime, ApplyTime: proposal.ApplyTime,
		})
	}
}

func (h *host) cutPowerOnSignal(signals <-chan os.Signal, disk *diskfault.Disk) {
	<-signals
	lostBytes, err := disk.CutPower(1)
	if err != nil {
		h.sendViolation("fleet", fmt.Sprintf("host %d: undo unsynced writes: %v", h.Host, err))
	}
	// The negative incarnation keeps this count apart from the process's cumulative progress.
	extra := report.Extra{Name: "power_loss_lost_bytes", Value: float64(lostBytes), Merge: report.MergeSum}
	h.sendMessage(Message{Progress: &Progress{Incarnation: -h.Incarnation, Extras: []report.Extra{extra}}})
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL)
}

func (h *host) isSpare() bool { return h.Host >= h.Scenario.Hosts }

func (h *host) startGroups() error {
	groups := h.placement.ListGroups(h.Host)
	storedGroups := h.raft.StoredGroups()
	for _, id := range storedGroups { // the cluster may have moved them here
		groups = append(groups, workload.GetGroupIndex(id))
	}
	slices.Sort(groups)
	for _, group := range slices.Compact(groups) {
		id := workload.GetGroupID(group)
		var voters []termraft.HostID
		if replicas := h.placement.ListReplicas(group); slices.Contains(replicas, h.Host) {
			voters = workload.GetHostIDs(replicas)
		} else if !slices.Contains(storedGroups, id) {
			continue
		}
		shard, err := h.service.StartGroup(id, voters)
		if err != nil && (!errors.Is(err, termraft.ErrRemoved) || !h.placement.IsReplaced(h.Host)) {
			return err
		}
		h.initialShards[id] = shard
	}
	return nil
}

// joinGroup starts the replica that a leader has added to this host.
func (h *host) joinGroup(id termraft.GroupID) (termraft.GroupConfig, bool) {
	go func() {
		<-h.isOpen
		if _, err := h.service.StartGroup(id, nil); err != nil {
			h.logger.Warn("cannot join group", "group", id, "error", err)
		}
	}()
	return termraft.GroupConfig{}, false
}

func (h *host) serveClients(tlsConfig *tls.Config) error {
	if h.Scenario.Load == scenario.LoadEmbedded {
		return nil
	}
	var authorize func(context.Context, net.Conn) error
	if tlsConfig == nil && h.IsOffLoopback {
		authorize = access.AllowConnection
	}
	err := h.startServer(h.service.NewServer(scheduler.ServerOptions{Authorize: authorize}), h.Listen.Client, tlsConfig)
	if err != nil || h.Listen.Objects == "" {
		return err
	}
	options := remote.ServerOptions{Authorize: authorize, FindReplica: h.findObjectReplica, Logger: h.logger}
	return h.startServer(remote.NewServer(h.raft, options), h.Listen.Objects, tlsConfig)
}

func (h *host) startServer(server *remote.Server, address string, tlsConfig *tls.Config) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	h.servers = append(h.servers, server)
	go func() {
		if err := server.Serve(listener); err != nil {
			h.sendViolation("fleet", fmt.Sprintf("host %d: serve clients at %s: %v", h.Host, address, err))
		}
	}()
	return nil
}

// settle waits until every replica has applied all committed entries and votes, and every replacement is complete.
func (h *host) settle(ctx context.Context) error {
	if h.placement.IsReplaced(h.Host) {
		return nil
	}
	if err := h.waitForFinalization(ctx); err != nil {
		return err
	}
	remaining, err := h.listFinalGroups(ctx)
	if err != nil {
		return err
	}
	for {
		var firstError error
		barriers := map[int]*termraft.Future{}
		for _, group := range remaining {
			if replica, ok := h.raft.Group(workload.GetGroupID(group)); ok && h.findReplacement(replica) == nil {
				barriers[group] = replica.ReadBarrierAsync()
			}
		}
		remaining = slices.DeleteFunc(remaining, func(group int) bool {
			err := errors.New("the replacement of a member is not complete")
			if barrier := barriers[group]; barrier != nil {
				_, err = barrier.Wait()
			}
			if firstError == nil && err != nil {
				firstError = fmt.Errorf("group id %d: %w", workload.GetGroupID(group), err)
			}
			return err == nil
		})
		if len(remaining) == 0 {
			return h.raft.WaitReady(ctx)
		}
		if !sleepFor(ctx, pollInterval) {
			return fmt.Errorf("%d replicas have not caught up; %w", len(remaining), firstError)
		}
	}
}

// close moves the clients and the leaderships to other hosts, and stops the host.
func (h *host) close() {
	ctx, cancel := context.WithTimeout(context.Background(), 2*h.Scenario.ElectionTimeout.Duration())
	defer cancel()
	var shutdowns sync.WaitGroup
	for _, server := range h.servers {
		shutdowns.Go(func() {
			if err := server.Shutdown(ctx); err != nil {
				h.logger.Warn("clients were still connected at shutdown", "error", err)
			}
		})
	}
	shutdowns.Wait()
	// Close reports a stuck job or a failed disk, which the scenario may have asked for.
	err := h.raft.Close()
	if err == nil && h.database != nil {
		err = h.database.Close()
	}
	if err != nil {
		h.logger.Warn("host closed with an error", "error", err)
	}
}
