package loop

import (
	"cmp"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wal"
)

// staging holds back the write of one replica while the batches of the others each store a piece of its large entry.
// To the protocol, that replica has a slower disk. See journal/staged-entries.md.
type staging struct {
	replica     *replica // or nil
	data        []byte
	stagedBytes int
}

// diskBytesPerMicrosecond is the bandwidth of a fast disk, because the actual one is not measured. Where syncs are slow,
// pieces are then so large that nothing is staged. minPieceBytes bounds the number of syncs for one entry.
const minPieceBytes, diskBytesPerMicrosecond = 256 << 10, 1000

// getPieceBytes returns the size of a piece that takes about as long as a sync.
func (l *Loop) getPieceBytes() int {
	syncMicroseconds := int(min(l.monitor.GetSyncTime(), time.Second).Microseconds())
	return cmp.Or(l.config.Limits.PieceBytes, max(minPieceBytes, syncMicroseconds*diskBytesPerMicrosecond))
}

// stageEntry returns what the open batch takes of r. If isHeld is set, it has the next piece of r's large entry instead.
// The large entries of other replicas do not wait for their turn: with several at once, the disk's bandwidth is the limit.
func (l *Loop) stageEntry(r *replica, pieceBytes int) (scope writeScope, isHeld bool) {
	s, batch := &l.disk.staging, &l.disk.getLastWrite().batch
	scope = writeScope{hasLog: true, hasSnapshot: true}
	if s.replica == nil {
		// The last piece goes with the entry's own batch, which takes two syncs.
		entry := r.raft.FindUnwrittenEntry(2 * pieceBytes)
		if entry == nil || batch.HasStagedData() || l.config.SealsEveryWrite { // a staged frame has no copy
			return scope, false
		}
		*s = staging{replica: r, data: entry.Data}
	}
	if s.replica != r {
		return scope, false
	}
	switch entry := r.raft.FindUnwrittenEntry(len(s.data) - 1); {
	case entry == nil || !wal.IsSameData(entry.Data, s.data): // a new leader has replaced the entry
	case s.stagedBytes+pieceBytes < len(s.data):
		batch.StageData(s.data, s.stagedBytes, s.stagedBytes+pieceBytes)
		s.stagedBytes += pieceBytes
		return scope, true
	default:
		batch.UseStagedData(s.data)
		// The next entries may be large too. A snapshot or a base may depend on them, though.
		if r.stored.pending == nil && !r.stored.hasNewBase {
			scope.lastIndex = entry.Index
		}
	}
	*s = staging{}
	return scope, false
}
