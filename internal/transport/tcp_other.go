//go:build !linux

package transport

func shortenRetransmissionTimeout(uintptr) {}

func readSegmentCounts(uintptr) segmentCounts { return segmentCounts{} }
