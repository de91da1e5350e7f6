package raft

import (
	"slices"
	"testing"
	"time"
)

func TestSharedLinksAreTheUnionOfTheCurrentMemberships(t *testing.T) {
	e := &Environment{ElectionTimeout: time.Second, Now: time.Second}
	link, former, current := e.GetLink(1), e.GetLink(2), e.GetLink(3)
	memberships := [][]*Link{{link, former}, {link, current}, nil}
	for _, members := range memberships {
		e.countSharedLinks(members, 1)
	}
	for index, expected := range [][]*Link{{link, former, current}, {link, current}, nil} {
		if e.TickSharedLinks(); !slices.Equal(link.SharedLinks, expected) {
			t.Errorf("SharedLinks has %d links after %d stops, expected %d", len(link.SharedLinks), index, len(expected))
		}
		e.countSharedLinks(memberships[index], -1)
	}
}
