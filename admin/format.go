package admin

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/readable"
)

// maxNamedHosts bounds the hosts that one sentence names.
const maxNamedHosts = 10

func formatIDs(ids []termraft.HostID) []string {
	texts := make([]string, len(ids))
	for i, id := range ids {
		texts[i] = strconv.FormatUint(uint64(id), 10)
	}
	return texts
}

// formatHosts returns a text such as "host 3" or "hosts 3, 4 and 5".
func formatHosts(ids []termraft.HostID) string {
	names := formatIDs(selectPage(ids, 0, maxNamedHosts))
	if len(ids) > maxNamedHosts {
		names = append(names, formatCount(len(ids)-maxNamedHosts)+" more")
	}
	if last := len(names) - 1; last > 0 {
		return "hosts " + strings.Join(names[:last], ", ") + " and " + names[last]
	}
	return "host " + strings.Join(names, "")
}

func formatCount(count int) string { return readable.FormatCount(int64(count)) }

// formatQuantity returns a text such as "1 group" or "2,000 groups".
func formatQuantity(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

func formatRate(rate float64) string {
	if rate == 0 || rate >= 10 {
		return formatCount(int(rate + 0.5))
	}
	return strconv.FormatFloat(rate, 'f', 1, 64)
}

func formatPercent(fraction float64) string { return fmt.Sprintf("%.1f%%", 100*fraction) }

// formatDuration keeps two significant digits, and whole seconds.
func formatDuration(duration time.Duration) string {
	unit := time.Nanosecond
	for duration >= 100*unit && unit < time.Second {
		unit *= 10
	}
	return duration.Round(unit).String()
}
