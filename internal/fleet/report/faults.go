package report

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// UnexpectedExit is the Kind of a Fault that the scenario does not contain: a host's process has exited by itself.
	UnexpectedExit = "unexpected exit"
	// CrashViolation is the Promise of the violation that reports such an exit.
	CrashViolation = "crash"
	// LateLoadViolation is the Promise of the violation that reports a load that was behind its schedule.
	LateLoadViolation = "load"
)

// maxLanesPerKind bounds the height of a large fleet's chart. Further faults overlap, and the table has them all.
const maxLanesPerKind = 12

// buildLanes puts the faults of each kind into as few lanes as keep them from overlapping.
func buildLanes(faults []FaultMark, toX func(seconds float64) float64) (lanes []lane) {
	var kinds []string
	lanesByKind := map[string][]lane{}
	for _, fault := range faults {
		own := lanesByKind[fault.Kind]
		if own == nil {
			kinds = append(kinds, fault.Kind)
		}
		index := slices.IndexFunc(own, func(l lane) bool { return l.endSeconds <= fault.AtSeconds })
		if index < 0 {
			if len(own) < maxLanesPerKind {
				own = append(own, lane{Kind: fault.Kind, IsFirst: own == nil, IsUnexpected: fault.Kind == UnexpectedExit})
			}
			index = len(own) - 1
		}
		own[index].Bands = append(own[index].Bands, newBand(fault, toX))
		own[index].endSeconds = max(own[index].endSeconds, fault.AtSeconds+fault.DurationSeconds)
		lanesByKind[fault.Kind] = own
	}
	for _, kind := range kinds {
		lanes = append(lanes, lanesByKind[kind]...)
	}
	return lanes
}

func newBand(fault FaultMark, toX func(seconds float64) float64) band {
	x := toX(fault.AtSeconds)
	return band{x, max(2, roundCoordinate(toX(fault.AtSeconds+fault.DurationSeconds)-x)), fmt.Sprintf(
		"%s at %.1f s for %.1f s, hosts %v", fault.Kind, fault.AtSeconds, fault.DurationSeconds, fault.Hosts)}
}

// faultRow is one row of the table of faults. Its figures cover the seconds that the fault touches.
type faultRow struct {
	FaultMark
	HostList      string
	IsUnexpected  bool
	MaxP99Ms      float64
	LeaderChanges int64
}

func (r *Report) listFaultRows() (rows []faultRow) {
	clampSecond := func(seconds float64) int { return min(max(int(seconds), 0), len(r.Timeline)) }
	for _, fault := range r.Faults {
		row := faultRow{
			FaultMark: fault, HostList: cmp.Or(strings.Trim(fmt.Sprint(fault.Hosts), "[]"), "all"),
			IsUnexpected: fault.Kind == UnexpectedExit,
		}
		end := max(math.Ceil(fault.AtSeconds+fault.DurationSeconds), fault.AtSeconds+1)
		for _, second := range r.Timeline[clampSecond(fault.AtSeconds):clampSecond(end)] {
			row.MaxP99Ms = max(row.MaxP99Ms, second.P99Ms)
			row.LeaderChanges += second.LeaderChanges
		}
		rows = append(rows, row)
	}
	return rows
}
