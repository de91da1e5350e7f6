//go:build !linux

package fleet

const sharedMemoryDirectory = ""

func measureSharedMemory() uint64 { return 0 }

func readBootID() string { return "" }
