package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrUnknownField reports a required tagged field that this build does not know.
var ErrUnknownField = errors.New("a newer build of termraft is required")

// fieldListMarker starts a list of tagged fields. It is an overlong varint, which AppendUvarint never writes, so a list
// can precede any varint or end any input. An empty list has no bytes.
const fieldListMarker = "\x80\x00"

// FieldTag identifies a tagged field within its record or message type. A number is positive, and is never reused.
type FieldTag uint64

// Ignorable returns the tag of a field that a build without it skips.
func Ignorable(number uint64) FieldTag { return FieldTag(number << 1) }

// Required returns the tag of a field for which a build without it fails with ErrUnknownField.
func Required(number uint64) FieldTag { return FieldTag(number<<1 | 1) }

type taggedField struct {
	tag   FieldTag
	value []byte
}

// FieldCodec encodes or decodes the tagged fields of one value, whose type passes each of them to a Visit function.
// A field with its zero value is not encoded, and a decoded field does not alias the input.
type FieldCodec struct {
	output     []byte
	listOffset int // in output

	decoder   *Decoder // nil while encoding
	unvisited []taggedField
}

// NewFieldEncoder returns a codec that appends the visited fields to buffer.
func NewFieldEncoder(buffer []byte) FieldCodec {
	return FieldCodec{output: buffer, listOffset: len(buffer)}
}

// FinishList returns the buffer of NewFieldEncoder, extended by the visited fields.
func (c *FieldCodec) FinishList() []byte {
	if len(c.output) == c.listOffset {
		return c.output
	}
	return append(c.output, 0)
}

func (c *FieldCodec) beginList() {
	if len(c.output) == c.listOffset {
		c.output = append(c.output, fieldListMarker...)
	}
}

func (c *FieldCodec) appendField(tag FieldTag, value []byte) {
	c.beginList()
	c.output = AppendBytes(AppendUvarint(c.output, tag), value)
}

// takeField removes the field with tag from c.unvisited, and returns its value, or nil if it is absent.
func (c *FieldCodec) takeField(tag FieldTag) []byte {
	i := slices.IndexFunc(c.unvisited, func(field taggedField) bool { return field.tag == tag })
	if i < 0 {
		return nil
	}
	value := c.unvisited[i].value
	// A repetition must not be preserved as an unknown field.
	c.unvisited = slices.DeleteFunc(c.unvisited, func(field taggedField) bool { return field.tag == tag })
	return value
}

// VisitBytes encodes or decodes a byte string.
func (c *FieldCodec) VisitBytes(tag FieldTag, field *[]byte) {
	if c.decoder != nil {
		*field = bytes.Clone(c.takeField(tag))
	} else if len(*field) > 0 {
		c.appendField(tag, *field)
	}
}

// VisitBool encodes or decodes a flag, as the number 1.
func (c *FieldCodec) VisitBool(tag FieldTag, field *bool) {
	if c.decoder != nil {
		var number uint64
		VisitUvarint(c, tag, &number)
		*field = number != 0
	} else if *field {
		c.appendField(tag, []byte{1})
	}
}

// VisitUvarint encodes or decodes a number.
func VisitUvarint[T ~uint64](c *FieldCodec, tag FieldTag, field *T) {
	if c.decoder != nil {
		value := c.takeField(tag)
		number, size := binary.Uvarint(value)
		if *field = T(number); size != len(value) {
			c.decoder.Fail()
		}
	} else if *field != 0 {
		c.appendField(tag, AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), *field))
	}
}

// VisitList encodes or decodes a list of numbers.
func VisitList[T ~uint64](c *FieldCodec, tag FieldTag, field *[]T) {
	if c.decoder == nil {
		var value []byte
		for _, number := range *field {
			value = AppendUvarint(value, number)
		}
		c.VisitBytes(tag, &value)
		return
	}
	*field = nil
	d := NewDecoder(c.takeField(tag))
	for d.Len() > 0 {
		*field = append(*field, T(d.ReadUvarint()))
	}
	if d.Err() != nil {
		c.decoder.Fail()
	}
}

// PreserveUnknownFields keeps the encoding of the ignorable fields that no earlier call has visited, and encodes it
// again. It is the last call for a value: new fields are visited after the existing ones, so the bytes stay the same.
func (c *FieldCodec) PreserveUnknownFields(encoded *string) {
	if c.decoder != nil {
		var buffer []byte
		for _, field := range c.unvisited {
			buffer = AppendBytes(AppendUvarint(buffer, field.tag), field.value)
		}
		*encoded = string(buffer)
	} else if *encoded != "" {
		c.beginList()
		c.output = append(c.output, *encoded...)
	}
}

// StartsWithFields reports whether encoded starts with a list of tagged fields.
func StartsWithFields(encoded []byte) bool {
	return len(encoded) >= len(fieldListMarker) && string(encoded[:len(fieldListMarker)]) == fieldListMarker
}

// HasFields reports whether visitFields visits a field that is encoded.
func HasFields(visitFields func(*FieldCodec)) bool {
	var c FieldCodec
	visitFields(&c)
	return len(c.output) > 0
}

func (d *Decoder) isAtFields() bool { return StartsWithFields(d.input[d.offset:]) }

// ReadFields reads a list of tagged fields into the fields that visitFields visits. Without a list it does nothing.
func (d *Decoder) ReadFields(visitFields func(*FieldCodec)) {
	if d.isAtFields() {
		d.readFieldList(visitFields)
	}
}

// SkipFields is ReadFields at the end of a message of which this build knows no tagged field.
func (d *Decoder) SkipFields() {
	if d.offset < len(d.input) {
		d.ReadFields(visitNoFields)
	}
}

func visitNoFields(*FieldCodec) {}

func (d *Decoder) readFieldList(visitFields func(*FieldCodec)) {
	// The codec escapes, and d must not.
	list := NewDecoder(d.input[d.offset+len(fieldListMarker):])
	c := FieldCodec{decoder: &list}
	for tag := list.ReadUvarint(); tag != 0; tag = list.ReadUvarint() {
		c.unvisited = append(c.unvisited, taggedField{FieldTag(tag), list.ReadBytes()})
	}
	if visitFields(&c); list.Err() != nil {
		d.Fail()
		return
	}
	d.offset = len(d.input) - list.Len()
	for _, field := range c.unvisited {
		if number := uint64(field.tag >> 1); field.tag == Required(number) {
			d.FailWithCause(fmt.Errorf("%w: required field %d is unknown", ErrUnknownField, number))
			return
		}
	}
}
