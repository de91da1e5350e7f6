package raft

import (
	"maps"
	"slices"
	"weak"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A stopped replica may still point to a released link, and links are compared by pointer. So the environment keeps a weak
// pointer, and reuses the link while it exists. A released link equals a new one, so the time of a garbage collection
// changes no behavior.

// IsLinkUnused reports whether link has had no use for linkReleaseTimeout, and holds no message and no window.
func (e *Environment) IsLinkUnused(link *Link) bool {
	if link.isRecent || e.Now-link.usedAt < linkReleaseTimeout.ToDuration(e.ElectionTimeout) {
		return false
	}
	heldCount := link.window.bytes + len(link.window.blocked) + link.largeWindow.bytes + len(link.largeWindow.blocked)
	for lane := range wire.LaneCount {
		heldCount += len(link.Buffers[lane]) + len(link.Full[lane])
	}
	return heldCount == 0
}

// ReleaseLinks removes the links for which isReleased is true from Links, and renumbers the others.
func (e *Environment) ReleaseLinks(isReleased func(*Link) bool) {
	maps.DeleteFunc(e.releasedLinks, func(_ wire.HostID, link weak.Pointer[Link]) bool { return link.Value() == nil })
	e.Links = slices.DeleteFunc(e.Links, func(link *Link) bool {
		if !isReleased(link) {
			return false
		}
		e.SetPeerDiskFull(link, false)
		*link = Link{Host: link.Host, isReleased: true}
		delete(e.linksByHost, link.Host)
		e.releasedLinks[link.Host] = weak.Make(link)
		return true
	})
	for index, link := range e.Links {
		link.Index = index
	}
}

// RetainLink adds link to Links if it is new or has been released.
func (e *Environment) RetainLink(link *Link) {
	if !link.isReleased {
		return
	}
	if e.linksByHost == nil {
		e.linksByHost, e.releasedLinks = map[wire.HostID]*Link{}, map[wire.HostID]weak.Pointer[Link]{}
	}
	delete(e.releasedLinks, link.Host)
	link.isReleased, link.Index, link.usedAt = false, len(e.Links), e.Now
	link.exchange.since = e.Step // the withdrawals of an earlier link are lost
	e.linksByHost[link.Host] = link
	e.Links = append(e.Links, link)
}
