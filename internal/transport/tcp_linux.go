package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMinMicroseconds is TCP_RTO_MIN_US, which Linux has from version 6.15.
	tcpRTOMinMicroseconds = 45
	// minRetransmissionTimeout replaces the kernel's 200 ms. It is two ticks at the lowest tick rate, the least that
	// every kernel accepts. The kernel adds it to the measured round trip, and shortens its delayed ACKs to match.
	minRetransmissionTimeout = 20 * time.Millisecond
)

// shortenRetransmissionTimeout lets TCP repair a lost packet before the peer is suspected. On a kernel that refuses the
// option, the stalled connection is replaced instead.
func shortenRetransmissionTimeout(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, tcpRTOMinMicroseconds, int(minRetransmissionTimeout.Microseconds()))
}

func readSegmentCounts(descriptor uintptr) segmentCounts {
	info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return segmentCounts{}
	}
	// The peer reports a needless retransmission as a duplicate.
	return segmentCounts{sent: info.Data_segs_out, lost: info.Total_retrans - info.Dsack_dups}
}
