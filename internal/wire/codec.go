// Package wire defines the values that termraft stores and sends, and their binary encoding.
//
// Every type has an AppendTo method and a Decode function or method. Decoding never panics, and never allocates more
// than a constant multiple of the input length.
package wire

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
)

// ErrMalformed reports input that is truncated or holds an impossible value.
var ErrMalformed = errors.New("malformed encoding")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// UpdateChecksum extends the CRC-32C value checksum with data. The initial value is 0.
func UpdateChecksum(checksum uint32, data []byte) uint32 {
	return crc32.Update(checksum, castagnoliTable, data)
}

// AppendUvarint appends value as an unsigned varint.
func AppendUvarint[T ~uint64](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// AppendFixed64 appends value as 8 little-endian bytes. It suits random identifiers.
func AppendFixed64[T ~uint64](buffer []byte, value T) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(value))
}

// AppendBool appends value as one byte.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// AppendBytes appends the length of data, then data.
func AppendBytes(buffer, data []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

// Decoder reads values from a byte slice. After the first failure every read returns zero and Err returns its cause.
type Decoder struct {
	input  []byte
	offset int
	err    error
	// entries backs the Entries of the last decoded message.
	entries []Entry
}

// NewDecoder returns a Decoder positioned at the start of input.
func NewDecoder(input []byte) Decoder { return Decoder{input: input} }

// Reset positions d at the start of input. The Entries of a message decoded earlier become invalid.
func (d *Decoder) Reset(input []byte) { d.input, d.offset, d.err = input, 0, nil }

// Err returns ErrMalformed, or an error that wraps ErrUnknownField, if any read has failed.
func (d *Decoder) Err() error { return d.err }

// Len returns the number of unread bytes.
func (d *Decoder) Len() int { return len(d.input) - d.offset }

// Fail marks the input as malformed.
func (d *Decoder) Fail() { d.FailWithCause(ErrMalformed) }

// FailWithCause ends the input, and makes Err return cause unless a read has failed before.
func (d *Decoder) FailWithCause(cause error) {
	if d.offset = len(d.input); d.err == nil {
		d.err = cause
	}
}

// ReadUint8 reads one byte.
func (d *Decoder) ReadUint8() uint8 {
	if d.offset >= len(d.input) {
		d.Fail()
		return 0
	}
	d.offset++
	return d.input[d.offset-1]
}

// ReadBool reads a value written by AppendBool.
func (d *Decoder) ReadBool() bool { return d.ReadUint8() != 0 }

// ReadUvarint reads a value written by AppendUvarint.
func (d *Decoder) ReadUvarint() uint64 {
	value, size := binary.Uvarint(d.input[d.offset:])
	if size <= 0 {
		d.Fail()
		return 0
	}
	d.offset += size
	return value
}

// ReadFixed32 reads 4 little-endian bytes.
func (d *Decoder) ReadFixed32() uint32 {
	if d.Len() < 4 {
		d.Fail()
		return 0
	}
	d.offset += 4
	return binary.LittleEndian.Uint32(d.input[d.offset-4:])
}

// ReadFixed64 reads a value written by AppendFixed64.
func (d *Decoder) ReadFixed64() uint64 {
	if d.Len() < 8 {
		d.Fail()
		return 0
	}
	d.offset += 8
	return binary.LittleEndian.Uint64(d.input[d.offset-8:])
}

// ReadRaw returns the next size bytes. The result aliases the input.
func (d *Decoder) ReadRaw(size uint64) []byte {
	if size > uint64(d.Len()) {
		d.Fail()
		return nil
	}
	start := d.offset
	d.offset += int(size)
	return d.input[start:d.offset:d.offset]
}

// ReadBytes reads a value written by AppendBytes. The result aliases the input.
func (d *Decoder) ReadBytes() []byte { return d.ReadRaw(d.ReadUvarint()) }

// ReadCount reads the length of a list whose elements take at least minElementBytes each.
func (d *Decoder) ReadCount(minElementBytes int) int {
	count := d.ReadUvarint()
	if count > uint64(d.Len()) || int(count)*minElementBytes > d.Len() {
		d.Fail()
		return 0
	}
	return int(count)
}
