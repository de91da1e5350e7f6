//go:build !linux

package rawio

import "time"

// Alarm does nothing on this system. See alarm_linux.go.
type Alarm struct{}

// SetDelay does nothing.
func (*Alarm) SetDelay(time.Duration) {}

// Close does nothing.
func (*Alarm) Close() {}
