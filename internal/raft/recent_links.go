package raft

import "slices"

// A host may have thousands of links, as the catalog's leader or for a survey, so periodic work visits only
// Environment.RecentLinks.

// recordUse keeps link in RecentLinks, or puts it back.
func (e *Environment) recordUse(link *Link) {
	link.usedAt = e.Now
	if !link.isRecent {
		e.RetainLink(link)
		link.isRecent = true
		e.RecentLinks = append(e.RecentLinks, link)
	}
}

// ExpireRecentLinks removes the links that share no group, are not suspected, and have not been used for recentLinkTimeout.
func (e *Environment) ExpireRecentLinks() {
	cutoff := e.Now - recentLinkTimeout.ToDuration(e.ElectionTimeout)
	e.RecentLinks = slices.DeleteFunc(e.RecentLinks, func(link *Link) bool {
		link.isRecent = link.usedAt >= cutoff || len(link.SharedLinks) > 0 || link.Suspected || link.Queued ||
			link.exchange.isActive
		return !link.isRecent
	})
}
