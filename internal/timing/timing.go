// Package timing expresses durations as constant multiples of the election timeout. A package declares its own, with the
// reason for each, in timeouts.go or beside their only use. A constant whose name ends in Timeouts is a plain count of
// election timeouts instead.
package timing

import "time"

// Multiple is a fixed-point multiple of the election timeout, such as ET/2 or 3*ET.
type Multiple int64

// ET is one election timeout. Its value is divisible by the powers of two up to 256 and by 200, so those fractions are
// exact.
const ET Multiple = 6400

// ToDuration returns m times electionTimeout, rounded down. It splits electionTimeout so that no product overflows.
func (m Multiple) ToDuration(electionTimeout time.Duration) time.Duration {
	const unit = time.Duration(ET)
	return electionTimeout/unit*time.Duration(m) + electionTimeout%unit*time.Duration(m)/unit
}
