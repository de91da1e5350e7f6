package wire

import "time"

// KindSealRequest is the kind of a SealRequest. It needs peer protocol 6.
const KindSealRequest MessageKind = 64

// SealRequest tells a follower that its leader lacks a fast quorum.
type SealRequest struct {
	// Index, unless it is zero, asks for an AppendResponse that covers it and is not IsUnsealed.
	Index uint64
	// Duration is the time for which the follower's host should seal all its writes.
	Duration time.Duration
}

// Kind implements Body.
func (SealRequest) Kind() MessageKind { return KindSealRequest }

// AppendTo implements Body.
func (m SealRequest) AppendTo(buffer []byte) []byte {
	return AppendUvarint(AppendUvarint(buffer, m.Index), uint64(m.Duration))
}

// DecodeSealRequest reads the body of a KindSealRequest message.
func DecodeSealRequest(d *Decoder) SealRequest {
	return SealRequest{Index: d.ReadUvarint(), Duration: time.Duration(d.ReadUvarint())}
}

// unsealedFieldList is the list of tagged fields with only the required flag 1, which is IsUnsealed in an acknowledgement.
// Most acknowledgements have it, and a FieldCodec would allocate for each.
const unsealedFieldList = fieldListMarker + "\x03\x01\x01\x00"

func appendUnsealedField(buffer []byte, isUnsealed bool) []byte {
	if isUnsealed {
		return append(buffer, unsealedFieldList...)
	}
	return buffer
}

// readUnsealedField reads the tagged fields that end an acknowledgement.
func (d *Decoder) readUnsealedField() bool {
	switch remainder := d.input[d.offset:]; {
	case len(remainder) == 0:
		return false
	case string(remainder) == unsealedFieldList:
		d.offset = len(d.input)
		return true
	}
	var isUnsealed bool
	d.ReadFields(func(c *FieldCodec) { c.VisitBool(Required(1), &isUnsealed) })
	return isUnsealed
}
