package apply

// lookaheadJobCount jobs stay in the L1 cache until they run.
const lookaheadJobCount = 32

// lookahead loads the memory of the next jobs into the CPU cache. With thousands of groups, each job begins with a chain
// of cache misses, and the processor overlaps those of several jobs only in short loops. See journal/high-rates.md.
type lookahead struct {
	// loadedCount is the Pool.takenCount up to which the jobs have been loaded.
	loadedCount uint64
	// sum keeps the compiler from removing the loads.
	sum uint64
}

// loadMailboxes reads only fields that are atomic, constant or guarded by the mutex, because the machines may be running.
func (p *Pool) loadMailboxes() {
	jobs := p.jobs.GetItems()
	jobs = jobs[:min(len(jobs), lookaheadJobCount)]
	var sum uint64
	for i := range jobs {
		sum += jobs[i].group.AppliedIndex.Load()
		if len(jobs[i].record) > 0 {
			sum += uint64(jobs[i].record[0])
		}
	}
	for i := range jobs {
		m := p.getMailbox(jobs[i].group)
		sum += m.load.EntryCount + uint64(m.utilization.busyTime)
		if m.Machine.Group != nil && m.Machine.BatchApplier != nil {
			sum++
		}
	}
	p.lookahead = lookahead{loadedCount: p.takenCount + uint64(len(jobs)), sum: sum}
}
