package termraft

import (
	"context"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/job"
)

// Job is background work that runs on a group's leader.
//
// Run starts once the replica leads and has applied every entry of earlier terms. Its context is cancelled when the
// leadership ends, and it never overlaps its own earlier run on that host. If it returns nil, it is done for the term.
// If it or one of its children fails or panics, it restarts with backoff, and after five failures in a row the host
// hands the group over to a host on which it has not failed recently, if there is one. A run that has not returned
// three election timeouts after its cancellation is logged with its stack, and the host avoids leading the group until
// it does.
type Job struct {
	Name string
	Run  func(ctx context.Context, term *Term) error
}

// JobState is the phase of a leader job on one host.
type JobState string

// The states of a job.
const (
	// JobIdle says that the replica does not lead.
	JobIdle = JobState(job.Idle)
	// JobRunning says that the job, or one of its children, runs in the current term.
	JobRunning = JobState(job.Running)
	// JobDone says that the job has returned nil in the current term.
	JobDone = JobState(job.Done)
	// JobRestarting says that the job has failed and waits for its backoff.
	JobRestarting = JobState(job.Restarting)
	// JobStopping says that the job's context is done and the job has yet to return.
	JobStopping = JobState(job.Stopping)
	// JobStuck says that the job has been stopping for three election timeouts.
	JobStuck = JobState(job.Stuck)
)

// JobStatus describes a leader job on one host.
type JobStatus struct {
	Name  string
	State JobState
	// Term and StartedAt are those of the latest run, and zero before the first.
	Term      uint64
	StartedAt time.Time
	// Failures counts the failed runs since [Host.StartGroup]. FailedAt and Err describe the latest.
	Failures uint64
	FailedAt time.Time
	Err      error
}

// Jobs returns the status of the configured jobs, in order, then of the built-in job and of the children that [Term.Go]
// supervises by themselves, while those run. It waits for no job.
func (g *Group) Jobs() []JobStatus {
	statuses := g.supervisor.ListStatuses()
	jobs := make([]JobStatus, len(statuses))
	for i, s := range statuses {
		jobs[i] = JobStatus{
			Name: s.Name, State: JobState(s.State), Term: s.Term, StartedAt: s.StartedAt,
			Failures: s.Failures, FailedAt: s.FailedAt, Err: s.Err,
		}
	}
	return jobs
}
