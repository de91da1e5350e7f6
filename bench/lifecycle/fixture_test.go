package lifecycle

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// snapshotLogBytes disables the snapshots that the size of the log would trigger.
const snapshotLogBytes = 1 << 40

func newConfig(b *testing.B, id termraft.HostID) termraft.Config {
	return termraft.Config{
		ClusterID: "benchmark", HostID: id, DataDir: b.TempDir(), SnapshotLogBytes: snapshotLogBytes,
		Logger: slog.New(slog.DiscardHandler),
	}
}

// openHost returns the host and its address.
func openHost(b *testing.B, config termraft.Config) (*termraft.Host, string) {
	var err error
	config.Listener, err = new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	require.NoError(b, err)
	address := config.Listener.Addr().String()
	config.Peers = map[termraft.HostID]string{config.HostID: address}
	host, err := termraft.Open(config)
	require.NoError(b, err)
	return host, address
}

func initializeCluster(b testing.TB, host *termraft.Host) {
	require.NoError(b, host.InitCluster(b.Context()))
}

func startGroup(
	b testing.TB, host *termraft.Host, id int, machine termraft.StateMachine, voters ...termraft.HostID,
) *termraft.Group {
	group, err := host.StartGroup(
		termraft.GroupConfig{ID: termraft.GroupID(id), InitialVoters: voters, StateMachine: machine})
	require.NoError(b, err)
	return group
}

// callUntilSuccess repeats a call that may outlast its deadline of two election timeouts.
func callUntilSuccess(b testing.TB, call func(context.Context) error) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.Context(), 2*time.Minute)
	defer cancel()
	for err := call(ctx); err != nil; err = call(ctx) {
		if ctx.Err() != nil {
			b.Fatal(err)
		}
		time.Sleep(time.Millisecond)
	}
}

// stateMachine counts entries. Its snapshot is a generated stream, so that only the library's cost is measured.
type stateMachine struct {
	entryCount    atomic.Int64
	snapshotBytes int64
	// checksum is that of the last snapshot that was written or restored.
	checksum atomic.Uint32
}

func (m *stateMachine) Apply(termraft.Entry) any {
	m.entryCount.Add(1)
	return nil
}

func (m *stateMachine) Snapshot() (io.WriterTo, error) { return m, nil }

func (m *stateMachine) WriteTo(output io.Writer) (writtenBytes int64, err error) {
	block, checksum := make([]byte, 64<<10), crc32.New(castagnoliTable)
	for output = io.MultiWriter(output, checksum); writtenBytes < m.snapshotBytes && err == nil; block[0]++ {
		var count int
		count, err = output.Write(block)
		writtenBytes += int64(count)
	}
	m.checksum.Store(checksum.Sum32())
	return writtenBytes, err
}

func (m *stateMachine) Restore(input io.Reader) error {
	checksum := crc32.New(castagnoliTable)
	count, err := io.Copy(checksum, input)
	if err == nil && count != m.snapshotBytes {
		err = errors.New("the snapshot's size differs from snapshotBytes")
	}
	m.checksum.Store(checksum.Sum32())
	return err
}
