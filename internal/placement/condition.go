package placement

import (
	"cmp"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const (
	// A move leaves its destination a tenth of its volume, up to maxMarginBytes, for the growth of its groups.
	marginDivisor  = 10
	maxMarginBytes = 1 << 30
	// maxListedSizeCount bounds Condition.Sizes, and maxListedHaltCount bounds Condition.Halted.
	maxListedSizeCount = 8192
	maxListedHaltCount = 1024
	// largestSizeCount is the number of large replicas that are listed even if the mean describes them well.
	largestSizeCount = 32
	// maxReplicaResolutionBytes bounds getReplicaResolution. An error in a replica's size takes the margin of its
	// destination, whose volume may be much smaller than that of the reporting host.
	maxReplicaResolutionBytes = 1 << 20
)

// Condition is what a host reports to the catalog about its disk and its replicas. It is immutable.
type Condition struct {
	// MarginBytes is zero if the size of the volume is unknown. SpareBytes is the space for commands less that margin.
	MarginBytes int64 `json:"margin,omitempty"`
	SpareBytes  int64 `json:"spare,omitempty"`
	// ReplicaCount is the number of replicas whose space SpareBytes takes into account.
	ReplicaCount int `json:"replicas,omitempty"`
	// Sizes holds the largest replicas, in ascending order of their groups. MeanBytes is the mean size of the others,
	// or the size of the largest of them if that is far above the mean and Sizes is full.
	Sizes     []ReplicaSize `json:"sizes,omitempty"`
	MeanBytes int64         `json:"mean,omitempty"`
	// Halted lists, in ascending order, the replicas that have halted, or have long been stopped or stuck.
	Halted []wire.GroupID `json:"halted,omitempty"`
	// IsFull says that the host refuses commands.
	IsFull bool `json:"full,omitempty"`
	// IsImpaired is that of Host.
	IsImpaired bool `json:"impaired,omitempty"`
	// Fault is Full or Crashing once that has lasted for DeadHostTimeout, and otherwise Live.
	Fault Availability `json:"fault,omitempty"`
}

// ReplicaSize is the disk space of one replica.
type ReplicaSize struct {
	Group wire.GroupID `json:"group"`
	Bytes int64        `json:"bytes"`
}

// NewCondition returns the condition of a host with those replicas. It takes ownership of sizes and halted.
func NewCondition(capacityBytes, availableBytes int64, sizes []ReplicaSize, halted []wire.GroupID) *Condition {
	slices.Sort(halted)
	c := &Condition{Halted: halted[:min(len(halted), maxListedHaltCount)]}
	if capacityBytes == 0 {
		return c
	}
	c.MarginBytes = min(capacityBytes/marginDivisor, maxMarginBytes)
	c.SpareBytes = availableBytes - c.MarginBytes
	c.ReplicaCount = len(sizes)
	var totalBytes int64
	for _, size := range sizes {
		totalBytes += size.Bytes
		if size.Bytes >= c.getReplicaResolution() {
			c.Sizes = append(c.Sizes, size)
		}
	}
	slices.SortFunc(c.Sizes, func(x, y ReplicaSize) int { return cmp.Or(cmp.Compare(y.Bytes, x.Bytes), compareGroups(x, y)) })
	listedCount := 0
	for _, size := range c.Sizes {
		isLarge := listedCount < largestSizeCount && size.Bytes >= c.getResolution()/4
		if !isLarge && !hasChanged(size.Bytes, totalBytes/int64(len(sizes)-listedCount), c.getReplicaResolution()) {
			break
		}
		if listedCount == maxListedSizeCount { // an underestimate could fill the disk of a move's destination
			totalBytes = size.Bytes * int64(len(sizes)-listedCount)
			break
		}
		listedCount++
		totalBytes -= size.Bytes
	}
	c.Sizes = slices.Clone(c.Sizes[:listedCount])
	slices.SortFunc(c.Sizes, compareGroups)
	c.MeanBytes = totalBytes / int64(max(len(sizes)-len(c.Sizes), 1))
	return c
}

func compareGroups(x, y ReplicaSize) int { return cmp.Compare(x.Group, y.Group) }

// getResolution returns the error in a size that the margin absorbs.
func (c *Condition) getResolution() int64 { return c.MarginBytes / 4 }

// getReplicaResolution returns the error that is accepted in the size of one replica.
func (c *Condition) getReplicaResolution() int64 {
	return min(c.getResolution()/4, maxReplicaResolutionBytes)
}

// GetReplicaBytes estimates the disk space of the host's replica of group.
func (c *Condition) GetReplicaBytes(group wire.GroupID) int64 {
	if i, isListed := slices.BinarySearchFunc(c.Sizes, ReplicaSize{Group: group}, compareGroups); isListed {
		return c.Sizes[i].Bytes
	}
	return c.MeanBytes
}

// ListsSize reports whether Sizes has the replica of group.
func (c *Condition) ListsSize(group wire.GroupID) bool {
	_, isListed := slices.BinarySearchFunc(c.Sizes, ReplicaSize{Group: group}, compareGroups)
	return isListed
}

// IsHalted reports whether Halted lists group.
func (c *Condition) IsHalted(group wire.GroupID) bool {
	_, isListed := slices.BinarySearch(c.Halted, group)
	return isListed
}

// estimateBytes returns the disk space of replicaCount replicas of the mean size.
func (c *Condition) estimateBytes(replicaCount int) int64 {
	totalBytes := c.MeanBytes * int64(max(c.ReplicaCount-len(c.Sizes), 0))
	for _, size := range c.Sizes {
		totalBytes += size.Bytes
	}
	return totalBytes / int64(max(c.ReplicaCount, 1)) * int64(replicaCount)
}

// hasChanged reports whether two sizes differ by more than resolution, and by more than a quarter.
func hasChanged(size, otherSize, resolution int64) bool {
	low, high := min(size, otherSize), max(size, otherSize)
	return high-low > max(resolution, low/4, -high/4)
}

// Outdates reports whether c differs enough from reported to be worth a catalog command. A size must have changed by a
// quarter, so the number of reports grows only with the logarithm of a disk's growth.
func (c *Condition) Outdates(reported *Condition) bool {
	// The planner charges the replicas that a host has gained since its report.
	assumedBytes := reported.SpareBytes - c.estimateBytes(max(c.ReplicaCount-reported.ReplicaCount, 0))
	hasResized := func(size ReplicaSize) bool {
		return hasChanged(c.GetReplicaBytes(size.Group), reported.GetReplicaBytes(size.Group), c.getReplicaResolution())
	}
	return c.IsFull != reported.IsFull || c.IsImpaired != reported.IsImpaired ||
		c.Fault != reported.Fault || !slices.Equal(c.Halted, reported.Halted) ||
		(c.MarginBytes == 0) != (reported.MarginBytes == 0) ||
		hasChanged(c.SpareBytes, assumedBytes, c.getResolution()) ||
		// The error in the mean adds up over the moves that a host gets at once.
		hasChanged(c.MeanBytes, reported.MeanBytes, c.getResolution()/64) ||
		slices.ContainsFunc(c.Sizes, hasResized) || slices.ContainsFunc(reported.Sizes, hasResized)
}
