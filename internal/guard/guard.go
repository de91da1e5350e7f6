// Package guard keeps a panic in user code from ending the process that hosts every other group.
package guard

import (
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
)

// ErrPanic is wrapped by the error that Call returns for a panic.
var ErrPanic = errors.New("panic")

// Call runs function, and returns its error, or its panic as an error with the stack.
func Call(function func() error) error {
	stack, err := recoverPanic(function)
	if stack != nil {
		return fmt.Errorf("%w\n%s", err, stack)
	}
	return err
}

// CallForClient is Call for an error that may reach a service's clients. The stack is not in its text, and appears
// only when the error itself is the value of a log attribute. wrap adds context to any error.
func CallForClient(function func() error, wrap func(error) error) error {
	stack, err := recoverPanic(function)
	switch {
	case stack != nil:
		return &panicError{error: wrap(err), stack: stack}
	case err != nil:
		return wrap(err)
	}
	return nil
}

func recoverPanic(function func() error) (stack []byte, err error) {
	defer func() {
		if value := recover(); value != nil {
			stack = debug.Stack()
			err = fmt.Errorf("%w: %v", ErrPanic, value)
		}
	}()
	return nil, function()
}

type panicError struct {
	error
	stack []byte
}

func (e *panicError) Unwrap() error { return e.error }

// LogValue implements slog.LogValuer.
func (e *panicError) LogValue() slog.Value {
	return slog.AnyValue(fmt.Errorf("%w\n%s", e.error, e.stack))
}
