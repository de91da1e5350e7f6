//go:build linux

package driver

import (
	"log"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

func TestRatioComparesOnlyEqualPlacements(t *testing.T) {
	newCandidate := func(kind systems.Kind, isForwarding bool, commitRate int64) candidate {
		round := &measurement{config: load.Config{Forward: isForwarding, Rate: 1, Duration: time.Second}}
		round.total.Acknowledged = commitRate
		return candidate{Definition: systems.Definition{Kind: kind}, rounds: []*measurement{round}}
	}
	var output strings.Builder
	printComparison(log.New(&output, "", 0), []candidate{
		newCandidate(systems.Subject, false, 800), newCandidate(systems.Subject, true, 300),
		newCandidate(systems.Peer, false, 400), newCandidate(systems.Peer, true, 100),
	})
	if !regexp.MustCompile(`Committed, /s.*\| 2 +\| 3 +\|\n`).MatchString(output.String()) {
		t.Errorf("expected the ratios 2 and 3 in:\n%s", output.String())
	}
}
