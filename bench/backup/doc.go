// Package backup benchmarks a backup and a restore of nine host processes. See docs/performance.md.
package backup
