// Package lifecycle holds the benchmarks of initialization, snapshots and restarts. They use the public API, real files
// and loopback sockets. docs/performance.md has their commands and results.
package lifecycle
