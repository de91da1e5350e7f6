package termraft_test

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
	"github.com/lorimer-scheduling/termraft/vfs"
)

func newMinimalConfig() termraft.Config {
	return termraft.Config{
		ClusterID: "test", HostID: 1, DataDir: "/data", FS: vfs.NewMemory(), Peers: map[hostID]string{1: "127.0.0.1:0"},
		Logger: slog.New(slog.DiscardHandler),
	}
}

func openHost(t *testing.T, config termraft.Config) *termraft.Host {
	t.Helper()
	host, err := termraft.Open(config)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, host.Close()) })
	return host
}

func expectOpenError(t *testing.T, config termraft.Config, parts ...string) error {
	t.Helper()
	host, err := termraft.Open(config)
	if err == nil {
		requireNoError(t, host.Close())
	}
	expectMessage(t, err, parts...)
	return err
}

func TestOpenNamesTheInvalidFieldAndValue(t *testing.T) {
	type config = termraft.Config
	for expected, change := range map[string]func(*config){
		`Config.ClusterID is ""`:                  func(c *config) { c.ClusterID = "" },
		"Config.HostID is 0":                      func(c *config) { c.HostID = 0 },
		`Config.DataDir is ""`:                    func(c *config) { c.DataDir = "" },
		"Config.ElectionTimeout is 49ms":          func(c *config) { c.ElectionTimeout = 49 * time.Millisecond },
		"Config.ElectionTimeout is -1s":           func(c *config) { c.ElectionTimeout = -time.Second },
		"Config.MaxPendingBytes is -1":            func(c *config) { c.MaxPendingBytes = -1 },
		"Config.MaxPendingBytes is 100000":        func(c *config) { c.MaxPendingBytes, c.MaxEntryBytes = 100_000, 60_000 },
		"Config.MaxEntryBytes is -1":              func(c *config) { c.MaxEntryBytes = -1 },
		"Config.MaxEntryBytes is 268435457":       func(c *config) { c.MaxEntryBytes = 256<<20 + 1 },
		"Config.SnapshotLogBytes is -1":           func(c *config) { c.SnapshotLogBytes = -1 },
		"Config.SnapshotBytesPerSecond is -1":     func(c *config) { c.SnapshotBytesPerSecond = -1 },
		"Config.Peers has no address for this":    func(c *config) { c.Peers = nil },
		"Config.Peers lists host 0":               func(c *config) { c.Peers[0] = "127.0.0.1:0" },
		`Config.Peers[2]: address "localhost"`:    func(c *config) { c.Peers[2] = "localhost" },
		`Config.Peers[2]: address "b.invalid:1"`:  func(c *config) { c.Peers[2] = "b.invalid:1" },
		`Config.ListenAddr: address "a.invalid:1`: func(c *config) { c.ListenAddr = "a.invalid:1" },
		`Config.AdvertiseAddr: address "no port"`: func(c *config) { c.AdvertiseAddr = "no port" },
		`Config.AdvertiseAddr: address "a.invali`: func(c *config) { c.AdvertiseAddr = "a.invalid:1" },
		`Config.AdvertiseAddr is "127.0.0.1:0"`:   func(c *config) { c.AdvertiseAddr = "127.0.0.1:0" },
		`Config.Zone is "west  # rack 4"`:         func(c *config) { c.Zone = "west  # rack 4" },
		`Config.Zone is "west\r"`:                 func(c *config) { c.Zone = "west\r" },
		"Config.Metadata have 4097 bytes":         func(c *config) { c.Zone = strings.Repeat("z", 4097) },
		"4096 bytes of UTF-8":                     func(c *config) { c.Metadata = map[string]string{"key": "\xff"} },
	} {
		invalid := newMinimalConfig()
		change(&invalid)
		_ = expectOpenError(t, invalid, expected)
		_, err := invalid.FS.Stat("/data")
		expectTrue(t, err != nil, "a configuration with %s has created its directory", expected)
	}
}

func TestFailedOpenReleasesTheListenerAndTheDirectory(t *testing.T) {
	config, listener := newMinimalConfig(), testcluster.ListenOnLoopback(t)
	config.ListenAddr = listener.Addr().String()
	_ = expectOpenError(t, config, config.ListenAddr, "in use")
	config.Listener = listener
	_ = expectOpenError(t, config, "Config.ListenAddr", "Config.Listener")
	expectError(t, listener.Close(), net.ErrClosed)
	config.Listener, config.ListenAddr, config.Peers = nil, "127.0.0.1:0", nil
	openHost(t, config)
}

func TestDataDirBelongsToOneHostOfOneCluster(t *testing.T) {
	config := newMinimalConfig()
	config.FS, config.DataDir = nil, t.TempDir()
	host := openHost(t, config)
	expectError(t, expectOpenError(t, config, config.DataDir), vfs.ErrLocked)
	expectError(t, termraft.AdoptDataDir(config.DataDir), vfs.ErrLocked)
	requireNoError(t, host.Close())
	otherHost, otherCluster := config, config
	otherHost.HostID, otherHost.ListenAddr, otherCluster.ClusterID = 77, "127.0.0.1:0", "other"
	_ = expectOpenError(t, otherHost, "HostID 1", "HostID 77")
	_ = expectOpenError(t, otherCluster, `"test"`, `"other"`)
	openHost(t, config)
}

func TestStartGroupNamesTheInvalidFieldAndValue(t *testing.T) {
	type config = termraft.GroupConfig
	host, job := openHost(t, newMinimalConfig()), makeJobs("a", func(context.Context, *termraft.Term) error { return nil })[0]
	for expected, change := range map[string]func(*config){
		"GroupConfig.ID is 0":                     func(c *config) { c.ID = 0 },
		"GroupConfig.StateMachine of group 1":     func(c *config) { c.StateMachine = nil },
		"GroupConfig.InitialVoters is [1 0]":      func(c *config) { c.InitialVoters = []hostID{1, 0} },
		"GroupConfig.InitialVoters is [1 1]":      func(c *config) { c.InitialVoters = []hostID{1, 1} },
		`GroupConfig.Jobs[0].Name is ""`:          func(c *config) { c.Jobs = []termraft.Job{{Run: job.Run}} },
		`GroupConfig.Jobs[1].Name is "a"`:         func(c *config) { c.Jobs = []termraft.Job{job, job} },
		`GroupConfig.Jobs[0].Run of job "a" is n`: func(c *config) { c.Jobs = []termraft.Job{{Name: "a"}} },
	} {
		invalid := config{ID: 1, StateMachine: &machine{}}
		change(&invalid)
		_, err := host.StartGroup(invalid)
		expectMessage(t, err, expected)
	}
	expectGroups(t, host, nil, nil)
}

func TestSetPeerAddressRefusesInvalidInput(t *testing.T) {
	host := openHost(t, newMinimalConfig())
	expectMessage(t, host.SetPeerAddress(0, "127.0.0.1:0"), "host id is 0")
	expectMessage(t, host.SetPeerAddress(2, "no port"), "host 2", `"no port"`)
	expectMessage(t, host.SetPeerAddress(2, "b.invalid:1"), "b.invalid:1", "TLS")
	info := host.Info()
	expectTrue(t, info.ClusterID == "test" && info.ElectionTimeout == electionTimeout && info.Peers[2] == "",
		"info is %+v", info)
}
