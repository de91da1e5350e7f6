package check

import (
	"sort"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// checkWatchedLeaders verifies that the terms of one Watch ascend, and that it names the host that led each of them.
func (g *group) checkWatchedLeaders() {
	jobs, latest := map[uint64]*record.Event{}, map[replicaKey]*record.Event{} // jobs by term
	for _, event := range g.events {
		if event.Kind == record.JobStart {
			jobs[event.Term] = event
		}
	}
	for _, event := range g.events {
		if event.Kind != record.Watched {
			continue
		}
		if job := jobs[event.Term]; job != nil && event.Value != 0 && event.Value != job.Host {
			g.addViolation("watch", "the status names another leader than the host that ran the term's job", job, event)
		}
		if previous := latest[getReplicaKey(event)]; previous != nil && event.Term < previous.Term {
			g.addViolation("watch", "the term regresses", previous, event)
		}
		latest[getReplicaKey(event)] = event
	}
}

// checkAppliedIndexes verifies that the local state includes every entry up to an index that was reported as applied.
func (g *group) checkAppliedIndexes() {
	rules := map[record.Kind]string{record.Watched: "watch", record.Awaited: "wait applied"}
	for _, event := range g.events {
		rule, isObservation := rules[event.Kind]
		if !isObservation {
			continue
		}
		count := sort.Search(len(g.log), func(i int) bool { return g.log[i].Index > event.Index })
		if event.Count < uint64(count) {
			g.addViolation(rule, "the local state lacks an entry up to Index", event, g.log[count-1])
		}
	}
}

// checkAppVersions verifies that MinAppVersion never exceeds the version of any host. A host's version only rises.
func (c *checker) checkAppVersions() {
	for _, event := range c.byKind[record.MinAppVersion] {
		latest := map[uint64]*record.Event{} // by host
		for _, launch := range c.byKind[record.Launch] {
			if launch.Time <= event.Time {
				latest[launch.Host] = launch
			}
		}
		for _, launch := range latest {
			if event.Value > launch.Boot {
				c.addViolation("app version", "MinAppVersion exceeds the version of a member", launch, event)
			}
		}
	}
}
