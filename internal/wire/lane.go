package wire

// Lane selects one of the independent FIFO connections from one host to another.
type Lane uint8

// The lanes.
const (
	LaneControl Lane = iota // heartbeats and votes
	LaneData                // entries, acknowledgements and reads
	LaneBulk                // snapshot chunks
	LaneCount
)
