//go:build race

package rawio

import (
	"runtime"
	"unsafe"
)

// socketOrder tells the race detector that a write precedes its read, as package syscall does for ordinary system calls.
var socketOrder int64

func annotateWrite(data []byte) {
	runtime.RaceReadRange(unsafe.Pointer(unsafe.SliceData(data)), len(data))
	runtime.RaceReleaseMerge(unsafe.Pointer(&socketOrder))
}

func annotateRead(data []byte) {
	runtime.RaceWriteRange(unsafe.Pointer(unsafe.SliceData(data)), len(data))
	runtime.RaceAcquire(unsafe.Pointer(&socketOrder))
}
