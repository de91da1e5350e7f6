// Package rawio reads and writes TCP sockets without waking the Go runtime's monitor thread.
//
// The first ordinary system call after an idle period wakes that thread, which then polls every 20 µs until the process
// is idle again. On a lightly loaded host that is most of the context switches. A socket's calls never block, so they
// need no monitor. See journal/packets.md.
package rawio
