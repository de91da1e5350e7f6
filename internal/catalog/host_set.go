package catalog

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// hostSet holds host ids as ascending, separate ranges, so that its size does not grow with consecutive ids.
// It is immutable.
type hostSet []hostRange

// hostRange holds the first and the last id of a range.
type hostRange [2]wire.HostID

func newHostSet(hosts []wire.HostID) hostSet {
	ranges := make([]hostRange, len(hosts))
	for i, host := range hosts {
		ranges[i] = hostRange{host, host}
	}
	return mergeRanges(ranges)
}

// mergeRanges returns the union of lists.
func mergeRanges(lists ...[]hostRange) (merged hostSet) {
	ranges := slices.Concat(lists...)
	slices.SortFunc(ranges, func(x, y hostRange) int { return cmp.Compare(x[0], y[0]) })
	for _, next := range ranges {
		if last := len(merged) - 1; last >= 0 && next[0]-1 <= merged[last][1] {
			merged[last][1] = max(merged[last][1], next[1])
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

func (s hostSet) listHosts() (hosts []wire.HostID) {
	for _, r := range s {
		for offset := range r[1] - r[0] + 1 {
			hosts = append(hosts, r[0]+offset)
		}
	}
	return hosts
}
