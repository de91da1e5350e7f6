package fleet

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/history"
)

const (
	maxProgressLines = 60
	// sampleLatency is the time after a whole second by which the processes have sent their counts.
	sampleLatency = 100 * time.Millisecond
)

func (m *machine) printProgress(format string, arguments ...any) {
	m.progressMutex.Lock()
	defer m.progressMutex.Unlock()
	_, _ = fmt.Fprintf(m.Progress, format+"\n", arguments...)
}

// showProgress prints this machine's rates and the active faults until the load and the faults have ended.
func (m *machine) showProgress(ctx context.Context) error {
	quietTime := m.getQuietTime()
	interval := ((quietTime - 1) / maxProgressLines).Truncate(time.Second) + time.Second
	windows := m.Scenario.ListWindows()
	lastOffered, lastCommitted := m.journal.sumProgress()
	for now := max(history.Now().Sub(m.start), 0).Truncate(interval) + interval; now < quietTime; now += interval {
		if err := sleepUntil(ctx, m.start.Add(now+sampleLatency)); err != nil {
			return err
		}
		var kinds []string
		for _, window := range windows {
			if kind := string(window.Fault.Kind); window.Start < now && window.End >= now-interval &&
				!slices.Contains(kinds, kind) {
				kinds = append(kinds, kind)
			}
		}
		offered, committed := m.journal.sumProgress()
		m.printProgress("%5.0f s  offered %7.0f/s  committed %7.0f/s  %s", now.Seconds(),
			float64(offered-lastOffered)/interval.Seconds(), float64(committed-lastCommitted)/interval.Seconds(),
			strings.Join(kinds, " "))
		lastOffered, lastCommitted = offered, committed
	}
	return sleepUntil(ctx, m.start.Add(quietTime))
}
