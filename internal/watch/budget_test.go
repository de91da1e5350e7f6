package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/feed"
)

// largeKey fills a segment.
var largeKey = strings.Repeat("x", segmentBytes)

func (h *testHub) expectEventCount(expected int) {
	h.t.Helper()
	if count := int(h.config.Budget.GetUsage().EventBytes) / segmentBytes; count != expected {
		h.t.Errorf("the budget holds %d events, expected %d", count, expected)
	}
}

func TestEventsExpireAfterTheirRetention(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1)
		idle := h.openAt(Keys{Key: "idle"}, 1, 1, endOrdinal)
		h.applyEntry(2, 1, largeKey)
		time.Sleep(eventRetention - time.Second)
		h.applyEntry(3, 1, largeKey)
		h.expectEvents(h.openAt(allKeys, 1, 1, endOrdinal), largeKey+" "+largeKey, nil)
		time.Sleep(2 * expiryInterval)
		h.expectEventCount(1)
		h.expectEvents(h.openAt(allKeys, 1, 1, endOrdinal), "", feed.ErrCompacted)
		h.expectEvents(h.openAt(allKeys, 2, 1, 1), largeKey, nil)
		time.Sleep(eventRetention)
		h.expectEventCount(0)
		resumed := h.openAt(Keys{Key: "idle"}, 3, 1, 1)
		h.applyEntry(4, 1, "idle", largeKey)
		h.expectEvents(idle, "idle", nil)
		h.expectEvents(resumed, "idle", nil)
	})
}

func TestEventsThatAWatcherHasNotReadDoNotExpire(t *testing.T) {
	runHubTest(t, 1<<20, Source{}, func(h *testHub) {
		h.applyEntry(1, 1, largeKey)
		slow := h.openAt(allKeys, 1, 1, endOrdinal)
		h.applyEntry(2, 1, largeKey)
		time.Sleep(10*eventRetention + time.Second)
		h.expectEventCount(1)
		h.expectEvents(slow, largeKey, nil)
		time.Sleep(expiryInterval)
		h.expectEventCount(0)
	})
}
