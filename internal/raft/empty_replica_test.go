package raft

import "testing"

// A restarted leader's commit index can be 0, so an empty log seems up to date. The replica may yet join a later group
// with the same id, miss its forwarded entry there, and propose it a second time.
func TestEmptyReplicaDoesNotForward(t *testing.T) {
	r := Replica{following: following{leader: &Link{}}}
	r.followCommit(0)
	if r.CanForward() {
		t.Error("CanForward is true with an empty log")
	}
	r.log.last = 1
	if !r.CanForward() {
		t.Error("CanForward is false with one entry")
	}
}
