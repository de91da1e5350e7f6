package wire

import "time"

// Timing lets two hosts measure their round trip without synchronized clocks, and compare their delays.
type Timing struct {
	// SentAt is the sender's monotonic time.
	SentAt time.Duration
	// EchoAt is the recipient's latest SentAt plus the time since it arrived, or zero.
	EchoAt time.Duration
	// Delay is the sender's median round trip to its peers plus the duration of its log writes.
	Delay time.Duration
	// Slow says that the sender's Delay is far above its peers', so that it should not lead.
	Slow bool
}

func (t *Timing) appendTo(buffer []byte) []byte {
	if *t == (Timing{}) {
		return AppendBool(buffer, false)
	}
	buffer = AppendUvarint(AppendBool(buffer, true), uint64(t.SentAt))
	return AppendBool(AppendUvarint(AppendUvarint(buffer, uint64(t.EchoAt)), uint64(t.Delay)), t.Slow)
}

func decodeTiming(d *Decoder) (t Timing) {
	if d.ReadBool() {
		t.SentAt, t.EchoAt = time.Duration(d.ReadUvarint()), time.Duration(d.ReadUvarint())
		t.Delay, t.Slow = time.Duration(d.ReadUvarint()), d.ReadBool()
	}
	return t
}
