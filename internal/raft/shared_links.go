package raft

import (
	"slices"
	"time"
)

// recordSharedLinks notes that a running replica has members in its membership, of which link is one.
func (e *Environment) recordSharedLinks(link *Link, members []*Link) {
	link.SharedAt = e.Now
	e.recordUse(link)
	for _, member := range members {
		if index := slices.Index(link.SharedLinks, member); index >= 0 {
			link.sharedTimes[index] = e.Now
		} else {
			link.SharedLinks, link.sharedTimes = append(link.SharedLinks, member), append(link.sharedTimes, e.Now)
		}
	}
}

// ExpireSharedLinks removes the SharedLinks that no Tick has recorded since cutoff.
func (l *Link) ExpireSharedLinks(cutoff time.Duration) {
	for index, sharedAt := range slices.Backward(l.sharedTimes) {
		if sharedAt < cutoff {
			l.SharedLinks = slices.Delete(l.SharedLinks, index, index+1)
			l.sharedTimes = slices.Delete(l.sharedTimes, index, index+1)
		}
	}
}
