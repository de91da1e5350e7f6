//go:build linux

// Package host is the main program of a host process: it runs one system's adapter and the load generator, under the
// control of the parent process.
package host

import (
	"fmt"
	"log"
	"net"
	"net/rpc"
	"os"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
	"github.com/lorimer-scheduling/termraft/internal/testkit/volume"
)

// ProcessVariable is the environment variable that makes the executable run as a host. The process inherits a control
// socket and the file from load.CreateSharedCounters, in that order.
const ProcessVariable = "TERMRAFT_BENCH_HOST"

const (
	controlDescriptor  = 3
	countersDescriptor = 4
	// churnInterval is the time between two leader changes of one group.
	churnInterval = time.Second / 3
)

// Settings is the argument of Service.Open.
type Settings struct {
	Load      load.Config
	System    string
	Host      int
	Addresses []string
	// Profiles names the profiles to write, each to ProfilePrefix followed by its name.
	Profiles      []string
	ProfilePrefix string
}

// Result is the reply of Service.Run.
type Result struct {
	Report load.Report
	Usage  Usage
	// TransferCount is the number of scheduled leader changes that made this host the leader in time.
	TransferCount int
	// DisplacedCount is the number of groups that are at home on this host, and that it did not lead after the run.
	DisplacedCount int
}

// Service is the RPC interface of a host.
type Service struct {
	settings Settings
	tracker  *load.Tracker
	system   load.System
	heap     []*heapNode
	// device is nil without an emulated volume, and getLoopTime for a system that does not measure its loop.
	device      *volume.Volume
	getLoopTime func() time.Duration
}

// ServeIfRequested returns immediately unless ProcessVariable is set. Otherwise it serves the control socket and exits
// when the parent closes it, so that a host cannot outlive its parent.
func ServeIfRequested() {
	if os.Getenv(ProcessVariable) == "" {
		return
	}
	connection, err := net.FileConn(os.NewFile(controlDescriptor, "control"))
	if err != nil {
		log.Fatalf("open the control socket: %v", err)
	}
	if err := rpc.Register(&Service{}); err != nil {
		log.Fatalf("register the control service: %v", err)
	}
	rpc.ServeConn(exitingConnection{connection})
	os.Exit(1)
}

// exitingConnection exits on a read error, where rpc.ServeConn would first wait for the calls in progress.
type exitingConnection struct{ net.Conn }

func (c exitingConnection) Read(buffer []byte) (int, error) {
	length, err := c.Conn.Read(buffer)
	if err != nil {
		log.Fatalf("read the control socket: %v", err)
	}
	return length, nil
}

// Open starts the system.
func (s *Service) Open(settings Settings, _ *struct{}) error {
	definition, err := systems.FindDefinition(settings.System)
	if err != nil {
		return err
	}
	if s.device, err = systems.NewVolume(settings.Load.VolumeName); err != nil {
		return err
	}
	s.settings = settings
	s.heap = allocateHeap(settings.Load.HeapBytes)
	counters := os.NewFile(countersDescriptor, "counters")
	defer func() { _ = counters.Close() }()
	if s.tracker, err = load.NewTracker(settings.Load, settings.Host, counters); err != nil {
		return err
	}
	directory := fmt.Sprintf("host%d", settings.Host)
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	s.system, err = definition.Open(systems.Environment{
		Config:        settings.Load,
		Host:          settings.Host,
		Addresses:     settings.Addresses,
		DataDirectory: directory,
		Tracker:       s.tracker,
		Volume:        s.device,

		SetLoopTimeSource: func(getLoopTime func() time.Duration) { s.getLoopTime = getLoopTime },
	})
	return err
}

// AssignLeaders transfers each group that this host leads to its home host, and returns Result.DisplacedCount.
func (s *Service) AssignLeaders(_ struct{}, displacedCount *int) error {
	for group := range s.settings.Load.GroupCount {
		s.transferIfLeader(group, s.settings.Load.GetHomeHost(group))
	}
	*displacedCount = s.countDisplacedGroups()
	return nil
}

// Run generates the load. The warm-up ends at origin.
func (s *Service) Run(origin time.Time, result *Result) error {
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		result.Report, err = s.tracker.Run(s.system, origin)
		return err
	})
	tasks.Go(func() (err error) {
		time.Sleep(time.Until(origin))
		if s.settings.Load.ForcesCollection {
			time.AfterFunc(s.settings.Load.Duration/4, runtime.GC)
		}
		result.Usage, err = s.measureUsage()
		return err
	})
	result.TransferCount = s.churnLeaders(origin)
	err := tasks.Wait()
	result.DisplacedCount = s.countDisplacedGroups()
	return err
}

// GetDigests returns the state of each of this host's replicas.
func (s *Service) GetDigests(_ struct{}, digests *[]load.Digest) error {
	for group := range s.settings.Load.GroupCount {
		*digests = append(*digests, s.tracker.GetStateMachine(group).GetDigest())
	}
	return nil
}

func (s *Service) transferIfLeader(group, target int) {
	if target != s.settings.Host && s.system.IsLeader(group) {
		s.system.TransferLeadership(group, target)
	}
}

func (s *Service) countDisplacedGroups() int {
	count := 0
	for group := range s.settings.Load.GroupCount {
		if s.settings.Load.GetHomeHost(group) == s.settings.Host && !s.system.IsLeader(group) {
			count++
		}
	}
	return count
}

// churnLeaders moves each churning group to the next host once per churnInterval, with evenly staggered phases, and
// returns Result.TransferCount. All hosts follow the same schedule, and whichever leads the group acts.
func (s *Service) churnLeaders(origin time.Time) int {
	config := s.settings.Load
	transferCount := 0
	for step := 0; config.ChurnGroupCount > 0; step++ {
		offset := time.Duration(step)*churnInterval/time.Duration(config.ChurnGroupCount) - config.WarmUp
		if offset >= config.Duration {
			break
		}
		time.Sleep(time.Until(origin.Add(offset)))
		group, round := step%config.ChurnGroupCount, step/config.ChurnGroupCount
		previousTarget := (s.settings.Load.GetHomeHost(group) + round) % load.HostCount
		if offset >= 0 && round > 0 && previousTarget == s.settings.Host && s.system.IsLeader(group) {
			transferCount++
		}
		s.transferIfLeader(group, (previousTarget+1)%load.HostCount)
	}
	return transferCount
}
