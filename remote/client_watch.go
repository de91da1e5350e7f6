package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/timing"
	"github.com/lorimer-scheduling/termraft/internal/watch"
)

// eventSearchTimeout is the time for which a watch looks for a replica with its next event before it accepts a reset.
const eventSearchTimeout = 2 * timing.ET

// clientWatch is one call of WatchEvents, across the hosts that serve it. Only its caller's goroutine uses it.
type clientWatch struct {
	client  *Client
	group   termraft.GroupID
	request watchRequest // whose cursor is that of the last event that the caller has taken
	// excluded has served the previous stream, and lacksEvents says that it has no longer had the next event.
	excluded    *endpoint
	lacksEvents bool
	// longestYield is the most time that the caller has spent on one event of a state.
	longestYield time.Duration
	// hasBegun says that a replica has accepted one of the watch's streams.
	hasBegun bool
}

// WatchEvents is [termraft.Group.WatchEvents] on any replica of group. It continues on another one when that fails, is cut off or
// lacks the next event, and waits through outages.
//
// It ends only with one error: that of ctx, [ErrClientClosed], [ErrGroupNotFound], access.ErrForbidden, termraft.ErrNotWatchable,
// termraft.ErrTooLarge, [ErrApplication] for a state that cannot be listed, or a refusal. That needs every replica to be unreachable, and
// a majority of them to answer as another cluster, as after a restore, or to fail the check of a certificate, which is access.ErrForbidden.
// Until a replica has accepted the watch, one host that forbids the client suffices.
// [ClientConfig].ObserveAttempt sees the failures that it waits through. The caller owns each Data.
func (c *Client) WatchEvents(
	ctx context.Context, group termraft.GroupID, keys termraft.KeySet, after termraft.Cursor,
) iter.Seq2[termraft.Event, error] {
	return func(yield func(termraft.Event, error) bool) {
		w := &clientWatch{client: c, group: group, request: watchRequest{keys: keys, cursor: after, silenceTimeout: c.config.WatchTimeout}}
		for failureCount := 0; ; failureCount++ {
			startedAt := time.Now()
			stream, err := w.openStream(ctx)
			if err == nil {
				w.hasBegun = true
				err = w.yieldEvents(ctx, stream, yield)
			}
			if err == nil {
				return
			}
			contextErr, clusterErr := ctx.Err(), c.checkReplicasRemain(group, w.hasBegun)
			if !errors.Is(err, contextErr) { // the error of an opening adds why it has been waiting
				err = cmp.Or(contextErr, clusterErr, err)
			}
			if contextErr != nil || clusterErr != nil || isFinalWatchError(err, stream != nil) {
				yield(termraft.Event{}, fmt.Errorf("remote: watch group %d: %w", group, err))
				return
			}
			w.prepareRetry(stream, err)
			if time.Since(startedAt) > c.config.ElectionTimeout {
				failureCount = 0
			} else if failureCount > 1 {
				delay := min(minOverloadRetryDelay.ToDuration(c.config.ElectionTimeout)<<min(failureCount-2, 8), c.config.ElectionTimeout)
				sleepFor(ctx, delay/2+rand.N(delay/2))
			}
		}
	}
}

// isFinalWatchError reports whether err ends a watch. Some errors may be one host's, and count only if no host has accepted it.
// Refused connections are left to checkReplicasRemain.
func isFinalWatchError(err error, wasAccepted bool) bool {
	return isPermanent(err) || errors.Is(err, ErrClientClosed) || !wasAccepted &&
		(errors.Is(err, ErrGroupNotFound) || errors.Is(err, termraft.ErrNotWatchable))
}

// prepareRetry follows the end of stream, or the failure to open one if that is nil.
func (w *clientWatch) prepareRetry(stream *watchStream, err error) {
	w.excluded, w.lacksEvents = nil, false
	switch isCompacted := errors.Is(err, termraft.ErrCompacted); {
	case errors.Is(err, termraft.ErrUnknownPosition), errors.Is(err, watch.ErrEvicted), isCompacted && stream == nil:
		w.request.cursor = termraft.Cursor{}
	case stream != nil && !errors.Is(err, termraft.ErrOverloaded):
		w.excluded, w.lacksEvents = stream.source, isCompacted && w.request.cursor != termraft.Cursor{}
	}
}

// openStream returns once a replica has accepted the watch.
func (w *clientWatch) openStream(ctx context.Context) (*watchStream, error) {
	if _, err := decodeWatchRequest(w.request.encode()); err != nil {
		return nil, err
	}
	stream := &watchStream{group: w.group, isReadable: make(chan struct{}, 1)}
	stream.hasCursor.Store(w.request.cursor != termraft.Cursor{})
	opening := &call{
		request: Request{Group: w.group, Operation: OperationWatch, Data: w.request.encode()},
		opcode:  opcodeWatch, stream: stream, excluded: w.excluded,
	}
	if w.lacksEvents {
		opening.hostsWithoutValue, opening.eventsMissingAt = []*endpoint{w.excluded}, time.Now()
	}
	if response := w.client.runCall(ctx, opening); response.Err != nil {
		return nil, response.Err
	}
	return stream, nil
}

// yieldEvents returns nil if yield has ended the watch.
func (w *clientWatch) yieldEvents(ctx context.Context, stream *watchStream, yield func(termraft.Event, error) bool) error {
	defer w.client.closeStream(stream)
	w.client.startKeepAlive(stream)
	for takenBytes := 0; ; {
		payload, err := w.client.takePayload(ctx, stream)
		for err == nil && len(payload) > 0 {
			var event termraft.Event
			if event, payload, err = decodeEvent(payload); cmp.Or(err, ctx.Err()) != nil {
				return cmp.Or(err, ctx.Err())
			}
			stream.hasCursor.Store(event.Cursor != termraft.Cursor{})
			if w.request.cursor = event.Cursor; event.Kind != eventProgress && !w.yieldEvent(stream, event, yield) {
				return nil
			}
			if event.Kind == termraft.EventSynced {
				w.client.moveToLeader(stream)
			}
			if takenBytes += getEventSize(&event); takenBytes >= watchWindowBytes/4 {
				w.client.sendCredit(stream, takenBytes)
				takenBytes = 0
			}
		}
		if err != nil {
			return err
		}
	}
}

// yieldEvent lets the caller count as reading its state for twice as long as it has ever needed for an event of one.
func (w *clientWatch) yieldEvent(stream *watchStream, event termraft.Event, yield func(termraft.Event, error) bool) bool {
	if hasCursor(event.Kind) {
		return yield(event, nil)
	}
	startedAt := time.Now()
	stream.stalledAt.Store(new(startedAt.Add(2 * w.longestYield)))
	defer stream.stalledAt.Store(nil)
	needsMore := yield(event, nil)
	w.longestYield = max(w.longestYield, time.Since(startedAt))
	return needsMore
}

// needsReset reports whether call opens a watch that should stop looking for a replica with its next event.
func (c *Client) needsReset(call *call, now time.Time) bool {
	if call.opcode != opcodeWatch {
		return false
	}
	isSearchOver := !call.eventsMissingAt.IsZero() && (call.isValueLost() ||
		errors.Is(call.lastErr, termraft.ErrCompacted) && now.Sub(call.eventsMissingAt) >= eventSearchTimeout.ToDuration(c.config.ElectionTimeout))
	// All replicas evict an event at about the same time.
	return isSearchOver || errors.Is(call.lastErr, termraft.ErrUnknownPosition) || errors.Is(call.lastErr, watch.ErrEvicted)
}
