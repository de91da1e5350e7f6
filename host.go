package termraft

import (
	"context"
	"fmt"
	"maps"
	"net"

	"github.com/lorimer-scheduling/termraft/internal/admission"
	"github.com/lorimer-scheduling/termraft/internal/catalog/identity"
	"github.com/lorimer-scheduling/termraft/internal/engine"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/job"
	"github.com/lorimer-scheduling/termraft/internal/survey"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Host is one process's share of a cluster: one data directory, one listening address, and one replica of each of any
// number of groups.
type Host struct {
	config Config
	core   *host.Host
	// These are the parts of core that the API reads directly.
	engine      *engine.Engine
	disk        *Disk
	registry    *identity.Registry
	agent       *engine.AgentRunner
	quota       *admission.HostQuota
	jobCounters *job.Counters
	surveys     *survey.Service
}

// Open recovers or creates the data directory, and starts listening. No group runs until [Host.StartGroup].
func Open(config Config) (*Host, error) {
	config.applyDefaults()
	h, err := openHost(&config)
	if err != nil {
		if config.Listener != nil {
			_ = config.Listener.Close() // the transport may have closed it already
		}
		return nil, fmt.Errorf("termraft: %w", err)
	}
	return h, nil
}

func openHost(config *Config) (*Host, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	h := &Host{config: *config}
	h.config.Peers, h.config.Metadata = maps.Clone(config.Peers), maps.Clone(config.Metadata)
	core, err := host.Open(h.newCoreConfig())
	if err != nil {
		return nil, err
	}
	h.core = core
	h.engine = core.Engine
	h.disk = &Disk{storage: core.Engine.Storage, host: core}
	h.registry = core.Registry
	h.agent = core.Agent
	h.quota = &core.Quota
	h.jobCounters = &core.JobCounters
	core.Start()
	h.surveys = core.StartSurveys((&hostReporter{host: h}).encodeReport)
	return h, nil
}

func (h *Host) newCoreConfig() host.Config {
	c := &h.config
	result := host.Config{
		ClusterID: c.ClusterID, HostID: wire.HostID(c.HostID), DataDir: c.DataDir, FS: c.FS, Logger: c.Logger,
		Peers: make(map[wire.HostID]string), ListenAddr: c.ListenAddr, AdvertiseAddr: c.AdvertiseAddr,
		Listener: c.Listener, TLS: c.TLS, InsecurePlaintext: c.InsecurePlaintext, IsLoopbackOnly: c.isLoopbackOnly(),
		IdentifyCertificate: c.adaptIdentityHook(),
		DisableRelays:       c.DisableRelays, Zone: c.Zone, Metadata: c.Metadata, ElectionTimeout: c.ElectionTimeout,
		AppVersion: c.AppVersion, DisableLeaderBalancing: c.DisableLeaderBalancing, SealEveryWrite: c.SealEveryWrite,
		MaxFrameBytes: maxMaxEntryBytes + 4<<20, MaxPendingBytes: c.MaxPendingBytes, MaxSessionValueBytes: c.MaxSessionValueBytes,
		ChangeStreamRetention: c.ChangeStreamRetention, ChangeStreamBytes: c.ChangeStreamBytes, MaxEventBytes: c.MaxEventBytes,
		SnapshotLogBytes: c.SnapshotLogBytes, SnapshotBytesPerSecond: c.SnapshotBytesPerSecond,
		NewCatalogReplica: h.newCatalogReplica, DeadHostTimeout: c.DeadHostTimeout, IsSpare: c.Spare,
		RejoinAtNewAddress: c.RejoinAtNewAddress,
	}
	for id, address := range c.Peers {
		result.Peers[wire.HostID(id)] = address
	}
	if dial := c.Dial; dial != nil {
		result.Dial = func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error) {
			return dial(ctx, HostID(peer), address)
		}
	}
	if c.OnUnknownGroup != nil {
		result.NewUnknownReplica = h.newUnknownReplica
	}
	return result
}

// ID returns the host's id.
func (h *Host) ID() HostID { return h.config.HostID }
