package transport

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// suspicions holds the peers that have stopped answering. Transport.mutex guards it.
type suspicions struct {
	startTimes map[wire.HostID]time.Time
	changed    chan struct{} // closed and replaced when a suspicion begins or ends
}

func newSuspicions() suspicions {
	return suspicions{startTimes: map[wire.HostID]time.Time{}, changed: make(chan struct{})}
}

func (s *suspicions) hasPeer(peer wire.HostID) bool { return !s.startTimes[peer].IsZero() }

// SetSuspected reports that peer has stopped answering, or answers again. While peer is suspected, other routes are
// dialed beside its connections, and replace those that stay silent. It never blocks.
func (t *Transport) SetSuspected(peer wire.HostID, isSuspected bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	close(t.suspected.changed)
	t.suspected.changed = make(chan struct{})
	if !isSuspected {
		delete(t.suspected.startTimes, peer)
		return
	}
	t.suspected.startTimes[peer] = time.Now()
	for lane := range wire.LaneCount {
		if s := t.senders[route{peer, lane}]; s != nil {
			signal(s.suspicion)
		}
	}
}

// watchSuspicion reports whether peer is suspected. changed is closed when the suspicion of any peer begins or ends.
func (t *Transport) watchSuspicion(peer wire.HostID) (isSuspected bool, changed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.suspected.hasPeer(peer), t.suspected.changed
}

func (t *Transport) isSuspected(peer wire.HostID) bool {
	isSuspected, _ := t.watchSuspicion(peer)
	return isSuspected
}

// waitForSuspicion waits until the suspicion of peer equals expected, or ctx is done.
func (t *Transport) waitForSuspicion(ctx context.Context, peer wire.HostID, expected bool) {
	for ctx.Err() == nil {
		isSuspected, changed := t.watchSuspicion(peer)
		if isSuspected == expected {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// cancelOnSuspicion returns a context that also ends when peer is suspected.
func (t *Transport) cancelOnSuspicion(ctx context.Context, peer wire.HostID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	t.otherWait.Go(func() {
		defer cancel()
		t.waitForSuspicion(ctx, peer, true)
	})
	return ctx, cancel
}

// getConnectTimeout returns the time after which a probe that has not connected to peer is replaced. For a suspected
// peer it grows with the silence, so the end of a cut is noticed within an eighth of its duration.
func (t *Transport) getConnectTimeout(peer wire.HostID) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.suspected.hasPeer(peer) {
		return t.config.Timeout
	}
	return min(max(time.Since(t.suspected.startTimes[peer])/8, minKeepaliveWait), t.config.Timeout)
}
