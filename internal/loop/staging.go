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

// The bandwidth of a disk is not measured. With that of a fast one, a slow sync makes pieces so large that nothing is staged.
const minPieceBytes, diskBytesPerMicrosecond = 256 << 10, 1000

// getPieceBytes returns the size of a piece that takes about as long as a sync.
func (l *Loop) getPieceBytes() int {
	syncMicroseconds := int(min(l.monitor.GetSyncTime(), time.Second).Microseconds())
	return cmp.Or(l.config.Limits.PieceBytes, max(minPieceBytes, syncMicroseconds*diskBytesPerMicrosecond))
}

// stageEntry reports whether r must stay out of the open batch, which then has the next piece of r's large entry.
// The large entries of other replicas do not wait for their turn: with several at once, the disk's bandwidth is the limit.
func (l *Loop) stageEntry(r *replica, pieceBytes int) (isHeld bool) {
	s, batch := &l.disk.staging, &l.disk.batch
	if s.replica == nil {
		// The last piece goes with the entry's own batch, which takes two syncs.
		data := r.raft.FindUnwrittenData(2 * pieceBytes)
		if data == nil || batch.HasStagedData() {
			return false
		}
		*s = staging{replica: r, data: data}
	}
	switch {
	case s.replica != r:
		return false
	case !wal.IsSameData(r.raft.FindUnwrittenData(len(s.data)-1), s.data): // a new leader has replaced the entry
	case s.stagedBytes+pieceBytes < len(s.data):
		batch.StageData(s.data, s.stagedBytes, s.stagedBytes+pieceBytes)
		s.stagedBytes += pieceBytes
		return true
	default:
		batch.UseStagedData(s.data)
	}
	*s = staging{}
	return false
}
