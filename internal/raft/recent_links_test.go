package raft

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyUnusedLinksLeaveTheRecentOnes(t *testing.T) {
	e := &Environment{ElectionTimeout: time.Second}
	unused, shared, suspected := e.GetLink(1), e.GetLink(2), e.GetLink(3)
	shared.SharedLinks, suspected.Suspected = []*Link{shared}, true
	e.Now = time.Minute
	used := e.GetLink(4)
	if e.ExpireRecentLinks(); !slices.Equal(e.RecentLinks, []*Link{shared, suspected, used}) {
		t.Errorf("RecentLinks is %v, expected the links to hosts 2 to 4", e.RecentLinks)
	}
	if e.Enqueue(unused); !slices.Contains(e.RecentLinks, unused) {
		t.Error("RecentLinks lacks a link that has a frame to send")
	}
}
