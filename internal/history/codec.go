package history

import (
	"encoding/binary"
	"time"
)

// A record starts with a tag: its kind in the low four bits, and flags or the request id's slot in the high four.
const (
	recordNextApply = iota + 1 // the next index, in the same term, and no job's action
	recordApply
	recordRestore
	recordJobStart
	recordJobEnd
	recordWrite
	recordRead
	recordAttempt
	recordAbandon
	recordProposal

	kindBits = 4
	kindMask = 1<<kindBits - 1
)

// codec is the state that the writer and the reader of a stream both keep; records store differences from it.
type codec struct {
	state        State
	appliedIDs   idTable
	requestIDs   idTable
	microseconds int64
	requestCount uint64
	attemptIndex uint64
}

// idTable holds the latest request id of each source. Ids have the form source<<40 | counter, and sources interleave.
type idTable [16]uint64

func (t *idTable) appendTagAndID(buffer []byte, kind byte, id uint64) []byte {
	slot := byte(id>>40) & 15
	buffer = binary.AppendVarint(append(buffer, kind|slot<<kindBits), int64(id-t[slot]))
	t[slot] = id
	return buffer
}

func (t *idTable) readID(d *decoder, tag byte) uint64 {
	t[tag>>kindBits] += uint64(d.readVarint())
	return t[tag>>kindBits]
}

func (c *codec) appendTime(buffer []byte, t Time) []byte {
	microseconds := time.Duration(t).Microseconds()
	buffer = binary.AppendVarint(buffer, microseconds-c.microseconds)
	c.microseconds = microseconds
	return buffer
}

func (c *codec) readTime(d *decoder) Time {
	c.microseconds += d.readVarint()
	return Time(c.microseconds) * Time(time.Microsecond)
}

func appendDuration(buffer []byte, duration time.Duration) []byte {
	return binary.AppendVarint(buffer, duration.Microseconds())
}

// decoder reads the records of one block. After a malformed field it sets failed and returns zeros.
type decoder struct {
	data   []byte
	failed bool
}

func (d *decoder) readBytes(length int) []byte {
	if length > len(d.data) {
		d.data, d.failed = nil, true
		return make([]byte, length)
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readByte() byte { return d.readBytes(1)[0] }

func (d *decoder) readUint32() uint32 { return binary.LittleEndian.Uint32(d.readBytes(4)) }

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.data, d.failed = nil, true
		return 0
	}
	d.data = d.data[length:]
	return value
}

func (d *decoder) readVarint() int64 {
	value := d.readUvarint()
	return int64(value>>1) ^ -int64(value&1)
}

func (d *decoder) readDuration() time.Duration {
	return time.Duration(d.readVarint()) * time.Microsecond
}
