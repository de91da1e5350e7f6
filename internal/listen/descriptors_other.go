//go:build !unix

package listen

import "math"

// Other systems have no limit for one process.

func getDescriptorLimit() int { return math.MaxInt32 }

func findFreeDescriptor() int { return 0 }
