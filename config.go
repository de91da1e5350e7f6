package termraft

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/lorimer-scheduling/termraft/internal/guard"
	"github.com/lorimer-scheduling/termraft/internal/host"
	"github.com/lorimer-scheduling/termraft/internal/transport"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// HostID identifies a host within a cluster. Zero is not valid.
type HostID uint64

// GroupID identifies a group within a cluster. Zero is not valid.
type GroupID uint64

// The defaults of [Config].
const (
	DefaultElectionTimeout        = time.Second
	DefaultDeadHostTimeout        = 5 * time.Minute
	DefaultMaxEntryBytes          = 8 << 20
	DefaultMaxSessionValueBytes   = 24 << 20
	DefaultMaxPendingBytes        = 256 << 20
	DefaultChangeStreamRetention  = 5 * time.Minute
	DefaultChangeStreamBytes      = 32 << 20
	DefaultMaxEventBytes          = 128 << 20
	DefaultSnapshotLogBytes       = 64 << 10
	DefaultSnapshotBytesPerSecond = 256 << 20
)

const (
	minElectionTimeout = 50 * time.Millisecond
	maxMaxEntryBytes   = 256 << 20
)

// Config configures a [Host]. ClusterID, HostID, DataDir and an address to listen on are required.
type Config struct {
	// ClusterID names the cluster. Peers and data directories of another cluster are refused.
	ClusterID string
	HostID    HostID
	// DataDir holds the log and the snapshots of all groups. It is created if it does not exist, and locked.
	DataDir string
	// Peers holds addresses in the form host:port. A host that joins a cluster needs only enough of them to reach it,
	// and learns the others. For [Host.InitCluster], the five lowest hosts must be the same on those five.
	// This host listens on its own entry, unless ListenAddr or Listener is set.
	Peers map[HostID]string
	// ListenAddr is the address to listen on. With TLS or InsecurePlaintext, a name of this machine that resolves to
	// loopback, as on Debian, selects all interfaces.
	ListenAddr string
	// AdvertiseAddr is the address that this host announces to the others. The default is its entry in Peers, or else
	// the address on which it listens, unless that is unspecified.
	AdvertiseAddr string
	// RejoinAtNewAddress applies [AdoptOptions].Rejoin whenever the data directory has another advertised address than in
	// its last run. By default such a host waits for an adoption, because the clients of a copy would write to the original
	// cluster (journal/clones-and-copies.md). Set it if automation moves volumes, one host at a time, and never on a copy.
	RejoinAtNewAddress bool
	// Zone names the host's failure domain. The catalog and the managed groups spread their voters over zones.
	Zone string
	// Spare keeps the cluster from balancing voters onto this host while it has none. It still gets those that a group
	// needs, as in a repair, and is an ordinary host from then on.
	Spare bool
	// Metadata appears in [Host.DescribeCluster], for example to publish a service's own ports. With Zone, it may
	// have at most 4 KiB of UTF-8.
	Metadata map[string]string
	// Listener accepts the peers' connections. The host closes it, even if Open fails.
	Listener net.Listener
	// Dial opens a connection to a peer. The default is TCP.
	Dial func(ctx context.Context, peer HostID, address string) (net.Conn, error)

	// TLS enables mutual TLS; see package certs. It is required off loopback, unless InsecurePlaintext is set.
	TLS *tls.Config
	// IdentifyCertificate, if set, says which host or client of this cluster holds a certificate that has no termraft
	// URI, such as a SPIFFE one. Match whole names: the authority may also serve other clusters. The result counts only
	// if the chain verifies. It is called concurrently, for connections and HTTP requests, and must not block.
	IdentifyCertificate func(leaf *x509.Certificate) CertificateIdentity
	// InsecurePlaintext allows unauthenticated, unencrypted connections to and from other machines.
	InsecurePlaintext bool

	// ElectionTimeout is how long a silent leader is trusted. Calls return within twice this time, and heartbeats are
	// sent every tenth of it (each group's every two tenths from 2,500 groups a host, and three from 5,000 or
	// on an idle host). The minimum is 50 ms. Use the same value on all hosts.
	ElectionTimeout time.Duration
	// DeadHostTimeout is how long a host must be silent before its replicas of managed groups are replaced; see
	// [Placement]. It must be at least ElectionTimeout, and should exceed a reboot. Use the same value on all hosts.
	DeadHostTimeout time.Duration
	// Logger defaults to [slog.Default].
	Logger *slog.Logger
	// AppVersion is the embedding program's version; see [Term.MinAppVersion].
	AppVersion uint64
	// OnUnknownGroup, if set, is called for a group that does not run here, when its leader or a candidate contacts this
	// host, or when the catalog or the stored log lists this host as a member. If it returns true, the host starts the
	// group. Calls do not overlap, and repeat while the cause lasts. After [Group.Stop] there are none for that group.
	// The cluster places replicas only on hosts that set it, and expects them to accept every group that it moves.
	OnUnknownGroup func(id GroupID) (GroupConfig, bool)
	// OnSlowProposal, if set, is called after each proposal of this host that took at least SlowProposalThreshold,
	// whatever its outcome. ctx is the caller's, and may be done; it is [context.Background] for an asynchronous call.
	// Calls do not overlap, delay nothing, and may outlast [Host.Close]. A panic is recovered. While 256 reports wait,
	// further ones are dropped and counted.
	OnSlowProposal func(ctx context.Context, proposal SlowProposal)
	// SlowProposalThreshold defaults to a tenth of ElectionTimeout.
	SlowProposalThreshold time.Duration

	// MaxEntryBytes limits one proposal. A larger one fails with [ErrTooLarge].
	MaxEntryBytes int
	// MaxPendingBytes limits the data that is proposed but not yet applied, and is shared fairly among the groups.
	// Beyond it, proposals fail with [ErrOverloaded]. It must be at least twice MaxEntryBytes, and at most 768 MiB.
	MaxPendingBytes int
	// MaxSessionValueBytes limits the values of over 128 bytes that the host keeps for duplicates of [Group.ProposeOnce].
	// It drops the oldest first; see [ErrValueUnavailable] and [ValueSizer]. The default is 24 MiB.
	MaxSessionValueBytes int
	// SnapshotLogBytes is the least growth of a group's log between two snapshots. A snapshot also waits until the log
	// has grown by 2 to 2.25 times the size of the previous one, and for two election timeouts after it.
	SnapshotLogBytes int
	// ChangeStreamRetention and ChangeStreamBytes bound the log that each group keeps beyond its snapshot, so that a
	// reader of [Group.ReadEntries] can resume after an outage, on any replica. A group keeps none unless it has had a
	// reader within ChangeStreamRetention, or while the disk is nearly full. Other replicas than the reader's keep it
	// only after [Host.FinalizeUpgrade].
	ChangeStreamRetention time.Duration
	ChangeStreamBytes     int
	// MaxEventBytes limits the events of [Entry.EmitEvent] that the host keeps in memory, for watchers that are slow or resume.
	// It drops the oldest first, and after 10 minutes those that no open watch has yet to read. The results of [StateLister] that
	// watchers have not read may take as much again.
	MaxEventBytes int
	// SnapshotBytesPerSecond limits the rate at which the host writes its own and received snapshot files.
	SnapshotBytesPerSecond int
	// DisableLeaderBalancing stops the host from moving leaderships to hosts that have fewer, and from handing over its
	// groups when its links or its disk are much slower than its peers'.
	DisableLeaderBalancing bool
	// SealEveryWrite writes every batch of the log twice, so that no committed entry is lost even if all hosts find their
	// last write damaged after a power loss. By default that holds for any minority of a group's voters, and a busy host
	// writes half as many bytes; see docs/promises.md. Set it on all hosts if a majority of their disks can fail together.
	// A batch for whose copy the volume has no space is written once, and damage to it is reported instead of repaired.
	SealEveryWrite bool
	// DisableRelays keeps this host from routing around a dead link through a third host, and from relaying for others.
	DisableRelays bool
	// FS is the filesystem of DataDir. The default is [vfs.OS].
	FS vfs.FS
}

func (c *Config) applyDefaults() {
	c.ElectionTimeout = cmp.Or(c.ElectionTimeout, DefaultElectionTimeout)
	c.DeadHostTimeout = cmp.Or(c.DeadHostTimeout, max(DefaultDeadHostTimeout, c.ElectionTimeout))
	c.MaxSessionValueBytes = cmp.Or(c.MaxSessionValueBytes, DefaultMaxSessionValueBytes)
	c.MaxPendingBytes = cmp.Or(c.MaxPendingBytes, max(DefaultMaxPendingBytes, 2*c.MaxEntryBytes))
	c.MaxEntryBytes = cmp.Or(c.MaxEntryBytes, min(DefaultMaxEntryBytes, c.MaxPendingBytes/2))
	c.ChangeStreamRetention = cmp.Or(c.ChangeStreamRetention, DefaultChangeStreamRetention)
	c.MaxEventBytes = cmp.Or(c.MaxEventBytes, DefaultMaxEventBytes)
	c.ChangeStreamBytes = cmp.Or(c.ChangeStreamBytes, DefaultChangeStreamBytes)
	c.SnapshotLogBytes = cmp.Or(c.SnapshotLogBytes, DefaultSnapshotLogBytes)
	c.SnapshotBytesPerSecond = cmp.Or(c.SnapshotBytesPerSecond, DefaultSnapshotBytesPerSecond)
	c.Logger = guard.WrapLogger(cmp.Or(c.Logger, slog.Default())).With("host", uint64(c.HostID))
	c.SlowProposalThreshold = cmp.Or(c.SlowProposalThreshold, defaultSlowProposalThreshold.ToDuration(c.ElectionTimeout))
	if c.OnSlowProposal != nil {
		c.OnSlowProposal = wrapSlowProposalCallback(c.OnSlowProposal, c.Logger)
	}
	if c.FS == nil {
		c.FS = vfs.OS()
	}
}

// The upper bound keeps all pending entries within one batch of the write-ahead log.
const minMaxPendingBytes, maxMaxPendingBytes = 64 << 10, 768 << 20

func (c *Config) validate() error {
	switch {
	case c.ClusterID == "":
		return errors.New(`Config.ClusterID is ""; it must name the cluster`)
	case c.HostID == 0:
		return errors.New("Config.HostID is 0; it must be positive")
	case c.DataDir == "":
		return errors.New(`Config.DataDir is ""; it must name a directory`)
	case c.ElectionTimeout < minElectionTimeout:
		return fmt.Errorf("Config.ElectionTimeout is %v; it must be at least %v", c.ElectionTimeout, minElectionTimeout)
	case c.DeadHostTimeout < c.ElectionTimeout:
		return fmt.Errorf("Config.DeadHostTimeout is %v; it must be at least ElectionTimeout (%v)",
			c.DeadHostTimeout, c.ElectionTimeout)
	case c.MaxPendingBytes < max(minMaxPendingBytes, 2*c.MaxEntryBytes):
		return fmt.Errorf("Config.MaxPendingBytes is %d; it must be at least %d and at least twice MaxEntryBytes (%d)",
			c.MaxPendingBytes, minMaxPendingBytes, c.MaxEntryBytes)
	case c.MaxEntryBytes < 0 || c.MaxEntryBytes > maxMaxEntryBytes:
		return fmt.Errorf("Config.MaxEntryBytes is %d; it must be between 1 and %d", c.MaxEntryBytes, maxMaxEntryBytes)
	case c.MaxSessionValueBytes < 0:
		return fmt.Errorf("Config.MaxSessionValueBytes is %d; it must be positive", c.MaxSessionValueBytes)
	case c.MaxPendingBytes > maxMaxPendingBytes:
		return fmt.Errorf("Config.MaxPendingBytes is %d; it must be at most %d", c.MaxPendingBytes, maxMaxPendingBytes)
	case c.MaxEventBytes < 0:
		return fmt.Errorf("Config.MaxEventBytes is %d; it must be positive", c.MaxEventBytes)
	case c.ChangeStreamRetention < 0 || c.ChangeStreamBytes < 0:
		return fmt.Errorf("Config.ChangeStreamRetention is %v and ChangeStreamBytes is %d; they must not be negative",
			c.ChangeStreamRetention, c.ChangeStreamBytes)
	case c.SnapshotLogBytes < 0:
		return fmt.Errorf("Config.SnapshotLogBytes is %d; it must not be negative", c.SnapshotLogBytes)
	case c.SnapshotBytesPerSecond < 0:
		return fmt.Errorf("Config.SnapshotBytesPerSecond is %d; it must not be negative", c.SnapshotBytesPerSecond)
	case c.SlowProposalThreshold < 0:
		return fmt.Errorf("Config.SlowProposalThreshold is %v; it must not be negative", c.SlowProposalThreshold)
	case c.Listener != nil && c.ListenAddr != "":
		return fmt.Errorf("Config.ListenAddr is %q, but Config.Listener is set too", c.ListenAddr)
	case c.Listener == nil && c.ListenAddr == "" && c.Peers[c.HostID] == "":
		return fmt.Errorf("Config.Peers has no address for this host (%d), and ListenAddr and Listener are unset",
			c.HostID)
	}
	if err := c.validateMetadata(); err != nil {
		return err
	}
	mustBeLoopback := c.isLoopbackOnly()
	if c.AdvertiseAddr != "" {
		if err := transport.CheckAddress(c.AdvertiseAddr, mustBeLoopback); err != nil {
			return fmt.Errorf("Config.AdvertiseAddr: %w", err)
		}
		if !host.IsDialable(c.AdvertiseAddr) {
			return fmt.Errorf("Config.AdvertiseAddr is %q; it must name one host and one port", c.AdvertiseAddr)
		}
	}
	if c.ListenAddr != "" {
		if err := transport.CheckAddress(c.ListenAddr, mustBeLoopback); err != nil {
			return fmt.Errorf("Config.ListenAddr: %w", err)
		}
	}
	for id, address := range c.Peers {
		if id == 0 {
			return fmt.Errorf("Config.Peers lists host 0 at %q; host ids must be positive", address)
		}
		if err := transport.CheckAddress(address, mustBeLoopback); err != nil {
			return fmt.Errorf("Config.Peers[%d]: %w", id, err)
		}
	}
	return nil
}

// maxMetadataBytes is small because every host fetches the records of all hosts.
const maxMetadataBytes = 4 << 10

func (c *Config) validateMetadata() error {
	size, isText := len(c.Zone), utf8.ValidString(c.Zone)
	for key, value := range c.Metadata {
		size += len(key) + len(value)
		isText = isText && utf8.ValidString(key) && utf8.ValidString(value)
	}
	if size > maxMetadataBytes || !isText {
		return fmt.Errorf("Config.Zone and Config.Metadata have %d bytes; they must be at most %d bytes of UTF-8",
			size, maxMetadataBytes)
	}
	// An environment file has no trailing comments, so one would silently make this host a zone of its own.
	if c.Zone != strings.TrimSpace(c.Zone) || strings.ContainsFunc(c.Zone, func(r rune) bool { return r == '#' || unicode.IsControl(r) }) {
		return fmt.Errorf(`Config.Zone is %q; it must have no "#", no control character, and no space at either end`, c.Zone)
	}
	return nil
}

func (c *Config) isLoopbackOnly() bool { return c.TLS == nil && !c.InsecurePlaintext }
