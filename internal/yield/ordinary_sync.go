//go:build linux && (!(amd64 || arm64) || go1.27)

package yield

import "syscall"

// SyncDescriptor calls fdatasync. See blocking_sync.go.
func SyncDescriptor(descriptor int) error { return syscall.Fdatasync(descriptor) }
