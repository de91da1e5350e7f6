package placement

import (
	"slices"
)

// balanceLoads moves replicas off the most loaded hosts until no move, between hosts that differ by more than the
// tolerance, is left. Each one lowers the sum of the squared loads, so that this ends.
func (l *layout) balanceLoads() {
	for hasMoved := len(l.zones) > 0; hasMoved; {
		hasMoved = false
		for sources := slices.Clone(l.hosts); len(sources) > 0; {
			maxLoad := slices.MaxFunc(sources, func(x, y *host) int { return x.load - y.load }).load
			if !exceedsTolerance(maxLoad, l.zones[0].load) {
				break
			}
			sources = slices.DeleteFunc(sources, func(source *host) bool {
				if source.load < maxLoad {
					return false
				}
				isExhausted := !l.moveOneReplica(source)
				hasMoved = hasMoved || !isExhausted
				return isExhausted
			})
		}
	}
}

func exceedsTolerance(sourceLoad, destinationLoad int) bool {
	return sourceLoad > destinationLoad+getTolerance(destinationLoad)
}

// moveOneReplica plans a move off source that keeps its group's spread over zones, if the loads justify any.
func (l *layout) moveOneReplica(source *host) bool {
	for range source.groups {
		source.groupCursor = (source.groupCursor + 1) % len(source.groups)
		g := source.groups[source.groupCursor]
		if !g.isMovable || !slices.Contains(g.voters, source) {
			continue
		}
		o := opening{group: g, replaced: source, maxZoneCount: g.countVotersInZone(source.zone, source)}
		destination := l.findLeastLoaded(o)
		if destination == nil || !exceedsTolerance(source.load, destination.load) {
			continue
		}
		if peer := o.findClosestHost(destination); exceedsTolerance(source.load, peer.load) {
			destination = peer
		}
		l.addMove(g, source, destination, ReasonBalance)
		return true
	}
	return false
}

// moveThroughThirdHost moves a voter off source, to a host that then gives up another one. That helps if the zones keep
// source's groups from the least loaded hosts. It records no move for the first step, so it serves only for shares.
func (l *layout) moveThroughThirdHost(source *host) bool {
	if len(l.zones) == 0 || !exceedsTolerance(source.load, l.zones[0].load) {
		return false
	}
	attemptCount := 0
	for _, g := range slices.Clone(source.groups) {
		if !g.isMovable || !slices.Contains(g.voters, source) {
			continue
		}
		o := opening{group: g, replaced: source, maxZoneCount: g.countVotersInZone(source.zone, source)}
		for _, third := range l.hosts {
			if third.load >= source.load || !g.canAdd(third) || !o.allowsZone(third.zone) {
				continue
			}
			if l.replaceVoter(g, source, third); third.load <= source.load || l.moveOneReplica(third) {
				return true
			}
			l.replaceVoter(g, third, source)
			if attemptCount++; attemptCount == maxThirdHostCount {
				return false
			}
		}
	}
	return false
}

// maxThirdHostCount bounds the work of moveThroughThirdHost.
const maxThirdHostCount = 64
