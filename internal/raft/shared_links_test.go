package raft

import (
	"slices"
	"testing"
	"time"
)

func TestSharedLinksAreTheUnionOfTheCurrentMemberships(t *testing.T) {
	e := &Environment{ElectionTimeout: time.Second, Now: time.Second}
	link, former, current := e.GetLink(1), e.GetLink(2), e.GetLink(3)
	e.recordSharedLinks(link, []*Link{link, former})
	e.Now = 2 * time.Second
	e.recordSharedLinks(link, []*Link{link, current})
	for index, expected := range [][]*Link{{link, former, current}, {link, current}, nil} {
		cutoff := time.Duration(index+1) * time.Second
		if link.ExpireSharedLinks(cutoff); !slices.Equal(link.SharedLinks, expected) {
			t.Errorf("SharedLinks has %d links at cutoff %v, expected %d", len(link.SharedLinks), cutoff, len(expected))
		}
	}
}
