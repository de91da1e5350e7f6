package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/remote"
)

const (
	// DefaultLeaseDuration is the default of Options.LeaseDuration.
	DefaultLeaseDuration = 10 * time.Second
	// MinLeaseDuration is the smallest valid Options.LeaseDuration.
	MinLeaseDuration = 10 * time.Millisecond
)

// ErrGroupNotFound reports a request for a group of which the host runs no replica.
var ErrGroupNotFound = remote.ErrGroupNotFound

// Options configures a Service.
type Options struct {
	// LeaseDuration is the minimum time between a worker's latest renewal and its expiry. Use the same value on every
	// host. The default is DefaultLeaseDuration.
	LeaseDuration time.Duration
	// Logger defaults to slog.Default().
	Logger *slog.Logger
	// ConfigureGroup, if set, is called before each group starts. It may wrap config.StateMachine and add jobs.
	ConfigureGroup func(config *termraft.GroupConfig)
}

// Service runs scheduler groups on a host. Closing the host stops it.
type Service struct {
	host    *termraft.Host
	options Options

	startMutex sync.Mutex // serializes StartGroup without blocking GetShard
	mutex      sync.RWMutex
	shards     map[termraft.GroupID]*Shard
}

// Shard is the local replica of one group.
type Shard struct {
	Group *termraft.Group
	State *StateMachine
}

// NewService returns a Service that has no groups yet.
func NewService(host *termraft.Host, options Options) (*Service, error) {
	options.LeaseDuration = cmp.Or(options.LeaseDuration, DefaultLeaseDuration)
	options.Logger = guard.WrapLogger(cmp.Or(options.Logger, slog.Default()))
	if options.LeaseDuration < MinLeaseDuration {
		return nil, fmt.Errorf("scheduler: LeaseDuration is %v, expected at least %v",
			options.LeaseDuration, MinLeaseDuration)
	}
	return &Service{host: host, options: options, shards: map[termraft.GroupID]*Shard{}}, nil
}

// StartGroup starts the local replica of a group with its jobs, or returns it if it is running. initialVoters is
// termraft.GroupConfig.InitialVoters.
func (s *Service) StartGroup(id termraft.GroupID, initialVoters []termraft.HostID) (*Shard, error) {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	if shard, ok := s.GetShard(id); ok {
		if group, _ := s.host.Group(id); group == shard.Group {
			return shard, nil
		}
	}
	state := NewStateMachine()
	config := termraft.GroupConfig{
		ID: id, InitialVoters: initialVoters, StateMachine: state, Jobs: state.newJobs(s.options.LeaseDuration, s.host),
		OnDeleted: func() { s.releaseShard(id) },
	}
	if s.options.ConfigureGroup != nil {
		s.options.ConfigureGroup(&config)
	}
	if config.StateMachine == state {
		config.StateMachine = batchStateMachine{state}
	}
	group, err := s.host.StartGroup(config)
	if err != nil {
		return nil, fmt.Errorf("scheduler: start group %d: %w", id, err)
	}
	shard := &Shard{Group: group, State: state}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shards[id] = shard
	return shard, nil
}

// releaseShard frees the state of a replica that has moved away or was destroyed.
func (s *Service) releaseShard(id termraft.GroupID) {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.shards, id)
}

// GetShard returns the replica that StartGroup last started for the group, unless the host has deleted it.
func (s *Service) GetShard(id termraft.GroupID) (*Shard, bool) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	shard, ok := s.shards[id]
	return shard, ok
}

// locateTimeout bounds the lookup for an error message, which must not wait for an unavailable catalog.
const locateTimeout = 50 * time.Millisecond

func (s *Service) findShard(ctx context.Context, id termraft.GroupID) (*Shard, error) {
	if shard, ok := s.GetShard(id); ok {
		return shard, nil
	}
	err := fmt.Errorf("%w: host %d has no replica of group %d", ErrGroupNotFound, s.host.ID(), id)
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	if location, locateErr := s.host.LocateGroup(ctx, id); locateErr == nil && id != termraft.CatalogGroupID {
		err = fmt.Errorf("%w, which is on hosts %v", err, location.Voters)
	}
	return nil, err
}

// checkGroupExists returns an error only if the catalog denies the group. A destroyed group that is started again has a
// shard, whose replica is removed.
func (s *Service) checkGroupExists(ctx context.Context, id termraft.GroupID) error {
	ctx, cancel := context.WithTimeout(ctx, locateTimeout)
	defer cancel()
	if _, err := s.host.LocateGroup(ctx, id); errors.Is(err, termraft.ErrGroupNotFound) {
		return fmt.Errorf("%w: the cluster has no group %d", ErrGroupNotFound, id)
	}
	return nil
}

// NewRingPlacement returns the placement that puts group g on hosts[g%n], hosts[(g+1)%n] and so on, where n is
// len(hosts), for min(replicaCount, n) replicas.
func NewRingPlacement(hosts []termraft.HostID, replicaCount int) func(termraft.GroupID) []termraft.HostID {
	ring := slices.Clone(hosts)
	return func(group termraft.GroupID) []termraft.HostID {
		var replicas []termraft.HostID
		for offset := range min(replicaCount, len(ring)) {
			replicas = append(replicas, ring[(int(uint64(group)%uint64(len(ring)))+offset)%len(ring)])
		}
		return replicas
	}
}
