package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/input"
)

const dayDuration = 24 * time.Hour

// validityValue is a duration flag that also accepts a whole number of days, such as "365d".
type validityValue time.Duration

func (v *validityValue) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if digits, isInDays := strings.CutSuffix(text, "d"); isInDays {
		var dayCount uint64
		dayCount, err = input.ParseDecimal[uint64](digits)
		// The authority's expiry limits the validity long before the range of time.Duration does.
		duration = time.Duration(min(dayCount, uint64(math.MaxInt64/dayDuration))) * dayDuration
	}
	if err != nil || duration <= 0 {
		return errors.New("expected a positive duration, such as 365d or 12h")
	}
	*v = validityValue(duration)
	return nil
}

func (v *validityValue) String() string {
	duration := time.Duration(*v)
	if duration%dayDuration == 0 {
		return fmt.Sprintf("%dd", duration/dayDuration)
	}
	return duration.String()
}

func (*validityValue) Type() string { return "duration" }
