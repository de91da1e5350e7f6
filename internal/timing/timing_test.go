package timing

import (
	"testing"
	"time"
)

func TestToDurationEqualsIntegerArithmetic(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, time.Second + 7, 123_456_789, 1000 * time.Hour} {
		for multiple, expected := range map[Multiple]time.Duration{
			ET / 256: timeout / 256, ET / 200: timeout / 200, ET * 8 / 10: timeout * 8 / 10, ET: timeout, 512 * ET: 512 * timeout,
		} {
			if actual := multiple.ToDuration(timeout); actual != expected {
				t.Errorf("%d/%d of %v is %v, expected %v", multiple, ET, timeout, actual, expected)
			}
		}
	}
}
