package raft

import (
	"unsafe"

	"github.com/lorimer-scheduling/termraft/internal/prefetch"
)

// The functions in this file load memory into the CPU cache, and change nothing.

// Prefetch loads the fields of r that replication uses.
func (r *Replica) Prefetch() { prefetch.LoadPrefix(r, unsafe.Offsetof(r.Unfit)) }

// PrefetchNextEntry loads the memory that the next appended entry overwrites.
func (r *Replica) PrefetchNextEntry() { r.log.tail.PrefetchEnd() }

// PrefetchLeaders loads the state of replicas that lead, one level of pointers at a time.
func PrefetchLeaders(leaders []*Replica) {
	for _, r := range leaders {
		prefetch.LoadValue(r.leadership)
	}
	for _, r := range leaders {
		prefetch.LoadSlice(r.leadership.followers)
	}
	for _, r := range leaders {
		for _, f := range r.leadership.followers {
			prefetch.LoadValue(f)
		}
	}
	for _, r := range leaders {
		for _, f := range r.leadership.followers {
			prefetch.LoadSlice(f.inflight[:min(1, cap(f.inflight))])
		}
	}
}
