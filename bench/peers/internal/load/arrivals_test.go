//go:build linux

package load

import (
	"math"
	"testing"
	"time"
)

func TestHostsTogetherOfferTheConfiguredDistribution(t *testing.T) {
	for name, config := range map[string]Config{
		"on leaders":    {KilledHost: NoHost},
		"forwarded":     {KilledHost: NoHost, Forward: true},
		"a killed host": {KilledHost: 0},
		"with reads":    {KilledHost: NoHost, ReadsPerWrite: 9},
	} {
		config.GroupCount, config.Rate, config.ZipfExponent = 20, 100_000, 0.99
		writeCounts, readCounts := make([]float64, config.GroupCount), make([]float64, config.GroupCount)
		for host := range HostCount {
			source := newArrivals(config, host)
			if (host == config.KilledHost) != (len(source.streams) == 0) {
				t.Fatalf("%s: host %d has %d streams", name, host, len(source.streams))
			}
			for len(source.streams) > 0 && source.drawTime() < time.Second {
				request := source.drawRequest(0)
				if request.IsRead {
					readCounts[request.Group]++
					continue
				}
				writeCounts[request.Group]++
				if !config.NeedsForwarding() && config.GetHomeHost(int(request.Group)) != host {
					t.Fatalf("%s: host %d proposes to group %d", name, host, request.Group)
				}
			}
		}
		var weightSum float64
		for group := range config.GroupCount {
			weightSum += math.Pow(float64(group+1), -0.99)
		}
		checkCount := func(group int, count, rate float64) {
			// The tolerance is four standard deviations of a Poisson count.
			expected := rate * math.Pow(float64(group+1), -0.99) / weightSum
			if math.Abs(count-expected) > 4*math.Sqrt(expected) {
				t.Errorf("%s: group %d has %v requests, expected %.0f", name, group, count, expected)
			}
		}
		for group := range config.GroupCount {
			checkCount(group, writeCounts[group], config.Rate)
			checkCount(group, readCounts[group], config.Rate*config.ReadsPerWrite)
		}
	}
}
