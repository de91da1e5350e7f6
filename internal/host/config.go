package host

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust"
	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// Config is a validated termraft.Config with its defaults applied. The fields of the same name are documented there.
type Config struct {
	ClusterID string
	HostID    wire.HostID
	DataDir   string
	FS        vfs.FS
	Logger    *slog.Logger

	Peers                     map[wire.HostID]string
	ListenAddr, AdvertiseAddr string
	RejoinAtNewAddress        bool
	Listener                  net.Listener
	Dial                      func(ctx context.Context, peer wire.HostID, address string) (net.Conn, error)
	TLS                       *tls.Config
	IdentifyCertificate       func(*x509.Certificate) []trust.Identity
	InsecurePlaintext         bool
	// IsLoopbackOnly says that every peer address must be a loopback address.
	IsLoopbackOnly bool
	DisableRelays  bool

	Zone                   string
	Metadata               map[string]string
	ElectionTimeout        time.Duration
	IsSpare                bool
	DeadHostTimeout        time.Duration
	AppVersion             uint64
	DisableLeaderBalancing bool
	SealEveryWrite         bool

	// MaxFrameBytes is the same on all hosts, so that the limit of an entry can be changed one host at a time.
	MaxFrameBytes                            int
	MaxPendingBytes, MaxSessionValueBytes    int
	SnapshotLogBytes, SnapshotBytesPerSecond int
	ChangeStreamRetention                    time.Duration
	ChangeStreamBytes, MaxEventBytes         int

	// NewCatalogReplica returns a replica of the catalog that applies to state.
	NewCatalogReplica func(state *catalogstate.State) *Replica
	// NewUnknownReplica, if set, returns the replica to start for a group that does not run here, or nil.
	NewUnknownReplica func(id wire.GroupID) (*Replica, error)
}

// getGracePeriod returns the time that a real disk or state machine gets, however short the election timeout is.
func (c *Config) getGracePeriod() time.Duration { return max(c.ElectionTimeout, time.Second) }
