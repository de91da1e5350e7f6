// Package guard keeps a panic or a runtime.Goexit in user code from ending the process, or a goroutine that other
// groups need.
package guard

import (
	"errors"
	"fmt"
	"runtime/debug"
)

var (
	// ErrPanic is wrapped by the error for a function that has not returned.
	ErrPanic = errors.New("panic")
	// ErrGoexit is wrapped by the error for a function that has ended its goroutine. It wraps ErrPanic.
	ErrGoexit = fmt.Errorf("%w: runtime.Goexit was called", ErrPanic)
)

// panicError keeps the stack out of its text, which may reach a service's clients.
type panicError struct {
	error
	stack []byte
}

func (e *panicError) Unwrap() error { return e.error }

// AddStack returns err for the log: if it wraps a panic, its text ends with the stack.
func AddStack(err error) error {
	if cause, isPanic := errors.AsType[*panicError](err); isPanic {
		return fmt.Errorf("%w\n%s", err, cause.stack)
	}
	return err
}

// Run runs function on the caller's goroutine, and passes its error or its panic to handleResult. After ErrGoexit, Run
// does not return: the goroutine ends once handleResult has returned.
func Run(function func() error, handleResult func(error)) {
	var err error
	hasReturned := false
	defer func() {
		if !hasReturned {
			cause := ErrGoexit
			if value := recover(); value != nil {
				cause = fmt.Errorf("%w: %v", ErrPanic, value)
			}
			err = &panicError{error: cause, stack: debug.Stack()}
		}
		handleResult(err)
	}()
	err = function()
	hasReturned = true
}

// Call runs function on a goroutine of its own, and returns its error, its panic or ErrGoexit.
func Call(function func() error) error {
	result := make(chan error, 1)
	go Run(function, func(err error) { result <- err })
	return <-result
}

// CallForValue is Call for a function that also returns a value.
func CallForValue[T any](function func() (T, error)) (value T, err error) {
	err = Call(func() (err error) {
		value, err = function()
		return err
	})
	return value, err
}
