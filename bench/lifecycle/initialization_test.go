package lifecycle

import (
	"context"
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

// commitInEachGroup returns once a proposal has committed in each of groups.
func commitInEachGroup(b *testing.B, groups []*termraft.Group) {
	callUntilSuccess(b, func(context.Context) (lastErr error) {
		futures := make([]*termraft.Future, len(groups))
		for index, group := range groups {
			futures[index] = group.ProposeAsync([]byte("entry"))
		}
		var remaining []*termraft.Group
		for index, future := range futures {
			if _, err := future.Wait(); err != nil {
				remaining = append(remaining, groups[index])
				lastErr = err
			}
		}
		groups = remaining
		return lastErr
	})
}

// BenchmarkInitCluster runs from InitCluster until a proposal has committed in every group, each of five voters.
func BenchmarkInitCluster(b *testing.B) {
	for _, groupCount := range []int{300, 30_000} {
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				c := startCluster(b, groupCount, 1, 2, 3, 4, 5)
				b.StartTimer()
				initializeCluster(b, c.Hosts[1])
				commitInEachGroup(b, c.Hosts[1].Groups())
				b.StopTimer()
				c.CloseHosts()
				b.StartTimer()
			}
		})
	}
}
