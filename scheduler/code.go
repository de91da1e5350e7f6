package scheduler

import (
	"errors"
	"fmt"
)

// Code is the result of applying a command, and the dynamic type of termraft.Result.Value. It is one byte so that
// returning it as an interface value does not allocate.
type Code uint8

// A command with a code other than CodeOK changed nothing. The values are sent over the network.
const (
	CodeNone Code = iota // the result is not known
	CodeOK
	CodeWorkerNotFound
	CodeTaskNotFound
	CodeTaskConflict
	CodeTaskNotAssigned
	CodeGroupFull
	CodeMalformed
	CodeWorkerConflict
	CodeStaleLeaseClock
	CodeTaskEnded
)

// The errors that Code.Err returns.
var (
	ErrWorkerNotFound  = errors.New("the worker is not registered, or its lease expired")
	ErrWorkerConflict  = errors.New("to change the worker's capacity or to deregister it, pass its current renewal index")
	ErrTaskNotFound    = errors.New("the task was not submitted, or it finished and was collected")
	ErrTaskConflict    = errors.New("a task with this ID and a different spec exists")
	ErrTaskNotAssigned = errors.New("the task is not assigned to this worker, or not in this attempt")
	ErrStaleLeaseClock = errors.New("the command's lease clock is more than one lease old, ahead of the group's, or older than the worker's deregistration")
	ErrTaskEnded       = errors.New("the task has ended")
	ErrGroupFull       = fmt.Errorf("the group is at its limit of %d workers, as many deregistered within a lease, %d tasks or %d bytes of specs",
		MaxWorkersPerGroup, MaxTasksPerGroup, int64(MaxSpecBytesPerGroup))
)

// Err returns nil for CodeOK, and otherwise the error that describes c.
func (c Code) Err() error {
	switch c {
	case CodeOK:
		return nil
	case CodeWorkerNotFound:
		return ErrWorkerNotFound
	case CodeWorkerConflict:
		return ErrWorkerConflict
	case CodeTaskNotFound:
		return ErrTaskNotFound
	case CodeTaskConflict:
		return ErrTaskConflict
	case CodeTaskNotAssigned:
		return ErrTaskNotAssigned
	case CodeGroupFull:
		return ErrGroupFull
	case CodeStaleLeaseClock:
		return ErrStaleLeaseClock
	case CodeTaskEnded:
		return ErrTaskEnded
	case CodeMalformed:
		return ErrInvalidRequest
	default:
		return fmt.Errorf("the result of the command is not known (code %d)", uint8(c))
	}
}
