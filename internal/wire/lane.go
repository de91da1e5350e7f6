package wire

// Lane selects one of the independent FIFO connections between two hosts.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // heartbeats and votes
	LaneData                // entries, acknowledgements and reads
	LaneBulk                // snapshot chunks, large entries and catalog requests
	LaneCount
)
