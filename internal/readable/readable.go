// Package readable formats numbers for the status page and the fleet's report.
package readable

import (
	"fmt"
	"strconv"
)

// FormatCount formats a count that is not negative, with thousands separators.
func FormatCount(count int64) string {
	if count < 1000 {
		return strconv.FormatInt(count, 10)
	}
	return fmt.Sprintf("%s,%03d", FormatCount(count/1000), count%1000)
}
