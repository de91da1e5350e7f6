// Package loopback reserves addresses for hosts that start later, or restart.
package loopback

import (
	"fmt"
	"math/rand/v2"
)

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// ReserveAddress reserves an address with an ephemeral port until release is called.
func ReserveAddress() (address string, release func(), err error) {
	port, release, err := reservePort(0)
	return FormatAddress(port), release, err
}

// Base ports lie below the ephemeral range, and leave room for offsets below 16,384, the fleet tool's limit.
const minBasePort, basePortCount = 10_000, 6000

// ReservePorts selects basePort, and reserves basePort plus each of offsets until release is called.
func ReservePorts(offsets []int) (basePort int, release func(), err error) {
	for range basePortCount {
		basePort = minBasePort + rand.IntN(basePortCount)
		if release, err = reserveOffsets(basePort, offsets); err == nil {
			break
		}
	}
	return basePort, release, err
}

func reserveOffsets(basePort int, offsets []int) (releaseAll func(), err error) {
	var releases []func()
	releaseAll = func() {
		for _, release := range releases {
			release()
		}
	}
	for _, offset := range offsets {
		_, release, err := reservePort(basePort + offset)
		if err != nil {
			releaseAll()
			return nil, err
		}
		releases = append(releases, release)
	}
	return releaseAll, nil
}
