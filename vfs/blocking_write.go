//go:build linux && (amd64 || arm64) && !go1.27

// This file calls into the runtime, and is built only with the Go versions whose source has been checked for that. With any
// other, synchronousOSFile inherits WriteAt from os.File. See journal/blocking-write.md.

package vfs

import (
	"io"
	"syscall"
	"unsafe"
)

// WriteAt implements io.WriterAt. It tells Go's scheduler that the call blocks.
//
// An ordinary system call keeps its goroutine's processor until the runtime's monitor has seen it twice, and on a busy host
// the monitor looks every 10 ms. The log's writes take a third of the time, during which a host with two cores would run
// on one. See journal/blocking-write.md.
func (f synchronousOSFile) WriteAt(data []byte, offset int64) (writtenCount int, err error) {
	writeRemainder := func(descriptor int) error {
		count, errno := writeWithoutProcessor(descriptor, &data[writtenCount], len(data)-writtenCount, offset+int64(writtenCount))
		switch {
		case errno != 0:
			return errno
		case count == 0:
			return io.ErrUnexpectedEOF
		}
		writtenCount += count
		return nil
	}
	for writtenCount < len(data) && err == nil {
		err = f.runSystemCall("write", writeRemainder)
	}
	return writtenCount, err
}

// writeWithoutProcessor calls pwrite. Between the two calls into the runtime, nothing may grow the stack or run the race
// detector.
//
//go:nosplit
//go:norace
func writeWithoutProcessor(descriptor int, data *byte, length int, offset int64) (int, syscall.Errno) {
	enterBlockingSystemCall()
	count, _, errno := syscall.RawSyscall6(
		syscall.SYS_PWRITE64, uintptr(descriptor), uintptr(unsafe.Pointer(data)), uintptr(length), uintptr(offset), 0, 0)
	exitSystemCall()
	return int(count), errno
}

// The runtime exports these two by name, and keeps their signatures: https://go.dev/issue/67401.

//go:linkname enterBlockingSystemCall runtime.entersyscallblock
func enterBlockingSystemCall()

//go:linkname exitSystemCall runtime.exitsyscall
func exitSystemCall()
