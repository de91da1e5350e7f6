package backup

import (
	"bufio"
	"context"
	"io"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// hedgeTimeouts is the time, in election timeouts, after which a second replica is asked for its snapshot. It doubles
// for each further one.
const hedgeTimeouts = 10

// pendingCopy is an answer whose source may still be storing its snapshot.
type pendingCopy struct {
	*bufio.Reader
	io.Closer
	source source
}

// waitForFirstCopy returns once group.answer has begun or failed. No timeout tells a blocked Snapshot from a large one,
// so it also asks other replicas that serve, and makes the first that delivers the source of group.
func (g *Gatherer) waitForFirstCopy(ctx context.Context, group *plannedGroup) {
	if group.source.scope == storage.ScopeStaleLog {
		return // it may have been chosen for entries that no other replica has
	}
	if group.isFetched {
		return
	}
	waitCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var askedHosts []wire.HostID
	readyCopies := make(chan pendingCopy)
	watchCopy := func(source source, answer io.ReadCloser) {
		isFirst := len(askedHosts) == 0
		askedHosts = append(askedHosts, source.host)
		go pendingCopy{bufio.NewReader(answer), answer, source}.sendWhenReady(waitCtx, readyCopies, isFirst)
	}
	watchCopy(group.source, group.answer)
	for delay := hedgeTimeouts * g.config.ElectionTimeout; ; delay *= 2 {
		select {
		case ready := <-readyCopies: // the first answer also ends with ctx
			group.source, group.answer = ready.source, ready
			return
		case <-time.After(delay):
		}
		next, err := g.findSource(ctx, &group.Group, askedHosts)
		if err == nil && next.scope == storage.ScopeSnapshot && !slices.Contains(askedHosts, next.host) {
			watchCopy(next, g.config.Cluster.OpenAnswer(ctx, next.host, Request{Group: group.ID, Scope: next.scope}))
		}
	}
}

// sendWhenReady sends c once it has a byte, or has failed and reportsFailure is set. It closes a c that it does not send.
func (c pendingCopy) sendWhenReady(ctx context.Context, readyCopies chan<- pendingCopy, reportsFailure bool) {
	stop := context.AfterFunc(ctx, func() { _ = c.Close() })
	if _, err := c.Peek(1); stop() && (err == nil || reportsFailure) {
		select {
		case readyCopies <- c:
			return
		case <-ctx.Done():
		}
	}
	_ = c.Close() // it only ends the stream
}
