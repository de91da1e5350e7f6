package lifecycle

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

// startGroups starts single-voter groups, and returns once each has applied its whole log and serves a read.
func startGroups(b *testing.B, host *termraft.Host, groupCount int) ([]*termraft.Group, []stateMachine) {
	groups, machines := make([]*termraft.Group, groupCount), make([]stateMachine, groupCount)
	for index := range groups {
		groups[index] = startGroup(b, host, index+1, &machines[index], 1)
	}
	reads := make([]*termraft.Future, groupCount)
	for index, group := range groups {
		reads[index] = group.ReadBarrierAsync()
	}
	for index, read := range reads {
		if _, err := read.Wait(); err != nil {
			callUntilSuccess(b, groups[index].ReadBarrier)
		}
	}
	return groups, machines
}

// writeLog commits 128-byte entries with a Zipf distribution, 1,000 at a time, and returns each group's count.
func writeLog(b *testing.B, config termraft.Config, groupCount, entryCount int) []int64 {
	host, _ := openHost(b, config)
	initializeCluster(b, host)
	groups, _ := startGroups(b, host, groupCount)
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, uint64(groupCount-1))
	counts, payload, futures := make([]int64, groupCount), make([]byte, 128), make([]*termraft.Future, 1000)
	for range entryCount / len(futures) {
		for index := range futures {
			group := zipf.Uint64()
			counts[group]++
			futures[index] = groups[group].ProposeAsync(payload)
		}
		for _, future := range futures {
			_, err := future.Wait()
			require.NoError(b, err)
		}
	}
	require.NoError(b, host.Close())
	return counts
}

// BenchmarkRestart runs from Open until every group has replayed its log, has a leader and serves a read.
func BenchmarkRestart(b *testing.B) {
	for _, groupCount := range []int{1, 300, 3000, 30_000} {
		for _, entryCount := range []int{1000, 2_000_000} {
			b.Run(fmt.Sprintf("groups=%d/entries=%d", groupCount, entryCount), func(b *testing.B) {
				config := newConfig(b, 1)
				expectedCounts := writeLog(b, config, groupCount, entryCount)
				var openDuration time.Duration
				for b.Loop() {
					start := time.Now()
					host, _ := openHost(b, config)
					openDuration += time.Since(start)
					_, machines := startGroups(b, host, groupCount)
					b.StopTimer()
					for index, expected := range expectedCounts {
						if actual := machines[index].entryCount.Load(); actual != expected {
							b.Fatalf("group %d applied %d entries, expected %d", index+1, actual, expected)
						}
					}
					require.NoError(b, host.Close())
					b.StartTimer()
				}
				b.ReportMetric(openDuration.Seconds()*1000/float64(b.N), "open-ms/op")
			})
		}
	}
}

// BenchmarkRejoin restarts one of three hosts, and runs from Open until WaitReady returns.
func BenchmarkRejoin(b *testing.B) {
	for _, groupCount := range []int{1, 300, 3000, 30_000} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			c := startCluster(b, groupCount, 1, 2, 3)
			defer c.CloseHosts()
			initializeCluster(b, c.Hosts[1])
			for _, host := range c.Hosts {
				callUntilSuccess(b, host.WaitReady)
			}
			for b.Loop() {
				b.StopTimer()
				callUntilSuccess(b, c.Hosts[1].Drain)
				c.CloseHost(1)
				b.StartTimer()
				c.startHost(b, 1)
				callUntilSuccess(b, c.Hosts[1].WaitReady)
			}
		})
	}
}
