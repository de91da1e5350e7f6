//go:build !linux

package fleet

import "github.com/lorimer-scheduling/termraft/internal/fleet/report"

const sharedMemoryDirectory = ""

func measureSharedMemory() uint64 { return 0 }

func readBootID() string { return "" }

func readSystemCounters() report.SystemCounters { return report.SystemCounters{} }
