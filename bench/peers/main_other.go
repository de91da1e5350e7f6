//go:build !linux

// Command peers compares termraft with other Raft libraries. It runs only on Linux.
package main

import "log"

func main() {
	log.Fatal("peers: this benchmark requires Linux, for CPU affinity, timerfd and memfd")
}
