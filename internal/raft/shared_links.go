package raft

import "slices"

// countSharedLinks adds delta to the number of running replicas whose membership has the hosts of members.
func (e *Environment) countSharedLinks(members []*Link, delta int) {
	for _, link := range members {
		e.recordUse(link)
		for _, member := range members {
			if index := slices.Index(link.SharedLinks, member); index >= 0 {
				link.sharedCounts[index] += delta
			} else {
				link.SharedLinks, link.sharedCounts = append(link.SharedLinks, member), append(link.sharedCounts, delta)
			}
		}
	}
}

// TickSharedLinks removes the SharedLinks that no running replica has any longer, and advances SharedAt of the others.
func (e *Environment) TickSharedLinks() {
	for _, link := range e.RecentLinks {
		for index, count := range slices.Backward(link.sharedCounts) {
			if count == 0 {
				link.SharedLinks = slices.Delete(link.SharedLinks, index, index+1)
				link.sharedCounts = slices.Delete(link.sharedCounts, index, index+1)
			}
		}
		if len(link.SharedLinks) > 0 {
			link.SharedAt, link.usedAt = e.Now, e.Now
		}
	}
}
