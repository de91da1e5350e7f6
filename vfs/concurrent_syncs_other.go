//go:build !linux

package vfs

func kernelSupportsConcurrentSyncs() bool { return false }
