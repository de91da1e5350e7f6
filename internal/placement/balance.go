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
				isExhausted := !l.moveOneReplica(source, exceedsTolerance)
				hasMoved = hasMoved || !isExhausted
				return isExhausted
			})
		}
	}
}

// reduceLoadsToQuotas takes the whole excess of one host at a time, so that it goes to few other hosts.
func (l *layout) reduceLoadsToQuotas() {
	for _, source := range l.hosts {
		for hasMoved := true; hasMoved && source.load > source.quota; {
			hasMoved = l.moveOneReplica(source, isImprovement)
		}
	}
}

func exceedsTolerance(sourceLoad, destinationLoad int) bool {
	return sourceLoad > destinationLoad+getTolerance(destinationLoad)
}

func isImprovement(sourceLoad, destinationLoad int) bool { return sourceLoad > destinationLoad+1 }

// moveOneReplica plans a move off source that keeps its group's spread over zones, if the loads justify any.
func (l *layout) moveOneReplica(source *host, isJustified func(sourceLoad, destinationLoad int) bool) bool {
	for range source.groups {
		source.groupCursor = (source.groupCursor + 1) % len(source.groups)
		g := source.groups[source.groupCursor]
		if !g.isMovable || !slices.Contains(g.voters, source) {
			continue
		}
		o := opening{group: g, replaced: source, maxZoneCount: g.countVotersInZone(source.zone, source)}
		destination := l.findLeastLoaded(o)
		if destination == nil || !isJustified(source.load, destination.load) {
			continue
		}
		if peer := l.findClosestPeer(o, destination); isImprovement(source.load, peer.load) {
			destination = peer
		}
		l.addMove(g, source, destination, ReasonBalance)
		return true
	}
	return false
}
