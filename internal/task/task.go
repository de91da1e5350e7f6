// Package task defines the work that the event loop gives to the disk and to the state machines, the completions that
// come back, and the handle of a running group. It lets the workers and the loop cooperate without importing each
// other.
package task

// Completion is a result that a worker passes to the loop.
type Completion interface{ isCompletion() }

// Task is disk work that may run concurrently with other tasks. The driver fills in the task's result fields, then
// passes the task back as a Completion.
type Task interface {
	Completion
	isTask()
}

func (*ReadEntries) isTask()     {}
func (*ReadChunk) isTask()       {}
func (*WriteChunk) isTask()      {}
func (*SaveSnapshot) isTask()    {}
func (*DiscardSnapshot) isTask() {}

func (*ReadEntries) isCompletion()     {}
func (*ReadChunk) isCompletion()       {}
func (*WriteChunk) isCompletion()      {}
func (*SaveSnapshot) isCompletion()    {}
func (*DiscardSnapshot) isCompletion() {}
func (*Restore) isCompletion()         {}
func (Halted) isCompletion()           {}
func (ViewCaptured) isCompletion()     {}
func (SpaceReport) isCompletion()      {}

// HasRemovedFile reports whether work, which has run, may have removed a snapshot file.
func HasRemovedFile(work Task) bool {
	switch work := work.(type) {
	case *DiscardSnapshot:
		return true
	case *SaveSnapshot:
		return work.Err != nil
	case *WriteChunk:
		return work.Err != nil && work.Sink != nil
	}
	return false
}
