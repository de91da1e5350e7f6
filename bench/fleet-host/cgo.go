//go:build cgo

package main

// hasCgo says that Pebble allocates its cache and its memtables outside the Go heap.
const hasCgo = true
