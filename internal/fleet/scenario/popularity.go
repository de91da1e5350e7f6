package scenario

import (
	"cmp"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/arrival"
)

// Epoch is an interval in which the phase and the ranking of the groups are constant.
type Epoch struct {
	Phase      *Phase
	PhaseStart time.Duration
	Start, End time.Duration
	// Ranking identifies the ranking. It is 0 in every phase without hot_shift_s.
	Ranking uint64
}

// FindEpoch returns the epoch that contains time now. Times outside the load belong to the first or the last epoch.
func (s *Scenario) FindEpoch(now time.Duration) Epoch {
	now = min(max(now, 0), s.GetDuration()-1)
	var start time.Duration
	index := 0
	for ; now >= start+s.Phases[index].Duration.Duration(); index++ {
		start += s.Phases[index].Duration.Duration()
	}
	phase := &s.Phases[index]
	epoch := Epoch{Phase: phase, PhaseStart: start, Start: start, End: start + phase.Duration.Duration()}
	if shift := phase.HotShift.Duration(); shift > 0 {
		epoch.Start += (now - start).Truncate(shift)
		epoch.End = min(epoch.End, epoch.Start+shift)
		epoch.Ranking = uint64(epoch.Start)
	}
	return epoch
}

// RankGroups returns the rank of each group in epoch; the hottest group has rank 0.
func (s *Scenario) RankGroups(epoch Epoch) []int {
	return s.NewRandom(streamRanking, epoch.Ranking).Perm(s.Groups)
}

// WeighGroups returns each group's share of the operations in epoch.
func (s *Scenario) WeighGroups(epoch Epoch) []float64 {
	weights := make([]float64, s.Groups)
	shares := arrival.ComputeZipfShares(s.Groups, epoch.Phase.ZipfExponent)
	for group, rank := range s.RankGroups(epoch) {
		weights[group] = shares[rank]
	}
	return weights
}

// WeighGroupsAtPeak returns WeighGroups for the initial ranking in the phase with the highest rate.
func (s *Scenario) WeighGroupsAtPeak() []float64 {
	peak := slices.MaxFunc(s.Phases, func(a, b Phase) int {
		return cmp.Or(cmp.Compare(a.GetOperationRate(), b.GetOperationRate()), cmp.Compare(a.ZipfExponent, b.ZipfExponent))
	})
	return s.WeighGroups(Epoch{Phase: &peak})
}
