// Package guard keeps a panic in user code from ending the process that hosts every other group.
package guard

import (
	"errors"
	"fmt"
	"runtime/debug"
)

// ErrPanic is wrapped by the error that Call returns for a panic.
var ErrPanic = errors.New("panic")

// Call runs function, and returns its error, or its panic as an error with the stack.
func Call(function func() error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v\n%s", ErrPanic, value, debug.Stack())
		}
	}()
	return function()
}
