package remote

import (
	"context"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/hold"
	"github.com/lorimer-scheduling/termraft/internal/rawio"
)

// dispatchCompletions passes results to their connections. It runs none of the service's code and writes to no socket,
// because either may block. Output starts after the whole batch, so that each connection needs one write for it. While
// many calls are in flight, it spaces the batches, which makes them larger.
func (s *connectionSet) dispatchCompletions(ctx context.Context) {
	var completions []termraft.Completion[*serverCall]
	var connections []*serverConnection
	var pacer hold.ReplyPacer
	var alarm rawio.Alarm
	defer alarm.Close()
	for {
		var err error
		if completions, err = s.completions.Receive(ctx, completions); err != nil {
			return
		}
		receivedAt := s.server.getUptime()
		callCount := s.callCount.Add(-int64(len(completions)))
		s.watchMonitor.recordCompletions(completions)
		for index := range completions {
			completion := &completions[index]
			call := completion.Tag
			call.result, call.err, call.duration = completion.Result, completion.Err, completion.Duration
			pacer.RecordCall(call.duration)
			if c := call.connection; c.addCompletion(call) {
				connections = append(connections, c)
			}
		}
		for _, c := range connections {
			c.startOutput()
		}
		clear(completions)
		clear(connections)
		connections = connections[:0]
		if delay := pacer.GetInterval(int(callCount), len(completions)) - (s.server.getUptime() - receivedAt); delay > 0 {
			sleepPrecisely(&alarm, delay)
		}
	}
}
