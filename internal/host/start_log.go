package host

import (
	"log/slog"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/loop"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// logStart logs the host's settings, and what it has recovered in recoveryTime.
func (h *Host) logStart(stored *wire.StoredHost, recoveryTime time.Duration) {
	c := &h.config
	h.Engine.Log(loop.LogRecord{Level: slog.LevelInfo, Message: "this host has started", Attributes: []slog.Attr{
		slog.String("cluster", c.ClusterID), slog.String("data_dir", c.DataDir),
		slog.Bool("initialized", stored.State.Incarnation != 0), slog.Int("stored_groups", len(h.ListStoredGroups())),
		slog.Int64("log_bytes", h.Engine.Storage.Log.DiskBytes()), slog.Duration("recovery_time", recoveryTime),
		slog.Duration("election_timeout", c.ElectionTimeout), slog.Bool("tls", c.TLS != nil),
		slog.String("zone", c.Zone), slog.Uint64("app_version", c.AppVersion),
		slog.Uint64("protocol_version", h.GetProtocolVersions().Max),
	}})
	if err := h.Registry.GetAdoptionError(); err != nil {
		h.Engine.Log(loop.LogRecord{Level: slog.LevelError, Message: "this host waits for `termraft adopt`", Err: err})
	} else if h.Registry.IsAddressUnconfirmed() {
		h.Engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "this host may be a copy: it has kept its address, but " +
			"none of its Peers is at a stored address; it ignores the stored addresses until a peer reaches it at its own"})
	} else if h.Registry.IsCopy() {
		h.Engine.Log(loop.LogRecord{Level: slog.LevelWarn, Message: "this host may be a copy: its address or its cluster id has " +
			"changed like those of all its Peers; it ignores the stored addresses until it meets a host that has not moved"})
	}
}
