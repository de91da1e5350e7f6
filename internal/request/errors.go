package request

import (
	"errors"
	"fmt"
	"syscall"
)

// The causes with which a request can end. The root package exports and documents them.
var (
	ErrTimeout    = errors.New("no result within two election timeouts")
	ErrTermEnded  = errors.New("leadership term has ended")
	ErrOverloaded = errors.New("too much data is pending")
	// ErrNotStored does not match ErrDiskFull, which callers take for a refusal.
	ErrNotStored     = errors.New("the disk of this host had no space for the entry")
	ErrDiskFull      = fmt.Errorf("%w, except for the host's reserve", syscall.ENOSPC)
	ErrTooLarge      = errors.New("entry is too large")
	ErrClosed        = errors.New("group is stopped or host is closed")
	ErrRemoved       = errors.New("this host is not a member of the group")
	ErrInvalidChange = errors.New("invalid membership or leadership change")
	ErrGroupLost     = errors.New("the group exists, but none of its members has any of its data")
	ErrHalted        = errors.New("replica is halted")
	ErrRebuilding    = errors.New("the replica is being rebuilt")
	ErrDiverged      = errors.New("its state differs from the majority's")
	ErrAppVersion    = errors.New("application version is too old")
	ErrForwardLost   = errors.New("the proposal was lost with the connection to the leader")
	ErrSkipped       = errors.New("a snapshot replaced the entries that may hold the proposal")
)
