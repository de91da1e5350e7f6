package vfs

import (
	"fmt"
	"sync"

	"golang.org/x/sys/unix"
)

var kernelSupportsConcurrentSyncs = sync.OnceValue(func() bool {
	var name unix.Utsname
	return unix.Uname(&name) == nil && reportsErrorsToEveryDescriptor(unix.ByteSliceToString(name.Release[:]))
})

// reportsErrorsToEveryDescriptor reports whether release, as from uname, is Linux 4.13 or later. An earlier kernel reports a
// failed writeback only to the first sync, which may be that of another write.
func reportsErrorsToEveryDescriptor(release string) bool {
	var major, minor int
	_, err := fmt.Sscanf(release, "%d.%d", &major, &minor)
	return err == nil && (major > 4 || major == 4 && minor >= 13)
}
