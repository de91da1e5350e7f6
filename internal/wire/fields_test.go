package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

type taggedSample struct {
	Flag   bool
	Number GroupID
	List   []ReplicaID
	Data   []byte
}

func (s *taggedSample) visitFields(c *FieldCodec) {
	c.VisitBool(Required(1), &s.Flag)
	VisitUvarint(c, Ignorable(2), &s.Number)
	VisitList(c, Required(3), &s.List)
	c.VisitBytes(Ignorable(400), &s.Data)
}

func (s *taggedSample) encodeFields() []byte {
	fields := NewFieldEncoder(nil)
	s.visitFields(&fields)
	return fields.FinishList()
}

func encodeUnknownField(makeTag func(uint64) FieldTag) []byte {
	fields := NewFieldEncoder(nil)
	fields.VisitBytes(makeTag(1000), new([]byte("value")))
	return fields.FinishList()
}

func TestFieldEncodingIsStable(t *testing.T) {
	sample := taggedSample{Flag: true, Number: 300, List: []ReplicaID{0, 7}, Data: []byte("x")}
	const expected = "\x80\x00" + "\x03\x01\x01" + "\x04\x02\xac\x02" + "\x07\x02\x00\x07" + "\xa0\x06\x01x" + "\x00"
	if actual := sample.encodeFields(); string(actual) != expected {
		t.Errorf("encoded %x, expected %x", actual, expected)
	}
	if actual := new(taggedSample).encodeFields(); len(actual) > 0 {
		t.Errorf("zero values are encoded as %x, expected no bytes", actual)
	}
}

func TestFieldsRoundTripAndRefuseTruncation(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 0))
	for range 300 {
		expected, actual := generateValue[taggedSample](random), taggedSample{}
		encoded := expected.encodeFields()
		input := AppendUvarint(bytes.Clone(encoded), uint64(128))
		d := NewDecoder(input)
		d.ReadFields(actual.visitFields)
		next := d.ReadUvarint()
		if clear(input); d.Err() != nil || next != 128 || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("decoded %+v and %d with error %v, expected %+v and 128", actual, next, d.Err(), expected)
		}
		for length := len(fieldListMarker); length < len(encoded); length++ {
			d.Reset(encoded[:length])
			if d.ReadFields(actual.visitFields); !errors.Is(d.Err(), ErrMalformed) {
				t.Fatalf("the first %d bytes of %x gave %v, expected ErrMalformed", length, encoded, d.Err())
			}
		}
	}
}

// expectUnknownFieldRules inserts a list with an unknown field at offset of the encoding of value. -1 is its end.
func expectUnknownFieldRules(t *testing.T, value encodable, offset int, decode func(*Decoder) encodable) {
	t.Helper()
	encoded := value.AppendTo(nil)
	if offset < 0 {
		offset = len(encoded)
	}
	d := NewDecoder(slices.Concat(encoded[:offset], encodeUnknownField(Ignorable), encoded[offset:]))
	if actual := decode(&d); d.Err() != nil || d.Len() > 0 || !bytes.Equal(actual.AppendTo(nil), encoded) {
		t.Errorf("%T with an ignorable field: decoded %+v with error %v, expected %+v", value, actual, d.Err(), value)
	}
	d.Reset(slices.Concat(encoded[:offset], encodeUnknownField(Required), encoded[offset:]))
	if decode(&d); !errors.Is(d.Err(), ErrUnknownField) {
		t.Errorf("%T with a required field gave %v, expected ErrUnknownField", value, d.Err())
	}
}

func TestRecordsSkipIgnorableFieldsAndRefuseRequiredFields(t *testing.T) {
	expectUnknownFieldRules(t, HardState{Replica: 0x80, Term: 128, DatabaseLimit: 3}, 16, newCodec(DecodeHardState).decode)
	expectUnknownFieldRules(t, Snapshot{Membership: &Membership{Lineage: 5}, Size: 9}, 0, newCodec(DecodeSnapshot).decode)
	expectUnknownFieldRules(t, HostState{Generation: 128, Incarnation: 3}, 0, newCodec(DecodeHostState).decode)
	expectUnknownFieldRules(t, PeerState{Host: 128, Directory: 3}, 0, newCodec(DecodePeerState).decode)
	expectUnknownFieldRules(t, MembershipChange{Kind: ChangeAdd, Host: 2}, -1, newCodec(DecodeMembershipChange).decode)
}

func TestMessagesSkipIgnorableFieldsAndRefuseRequiredFields(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 0))
	for _, c := range codecs {
		if body, isBody := reflect.Zero(reflect.TypeOf(c.generate(random))).Interface().(Body); isBody {
			if body.Kind() == KindSnapshotOffer {
				body = SnapshotOffer{Snapshot: Snapshot{Membership: &Membership{}}}
			} else if body.Kind() == KindStreamDescription {
				body = StreamDescription{Snapshot: Snapshot{Membership: &Membership{}}}
			}
			expectUnknownFieldRules(t, body, -1, func(d *Decoder) (handled encodable) {
				decodeBody := func(d *Decoder) Body { decoded, _ := c.decode(d).(Body); return decoded }
				Dispatch(d, decodeBody, func(decoded Body) { handled = decoded })
				if (handled == nil) != (d.Err() != nil) {
					t.Fatalf("%T: Dispatch handled %+v with error %v", body, handled, d.Err())
				}
				return handled
			})
		}
	}
}

func TestMembershipPreservesIgnorableFields(t *testing.T) {
	untagged := (&Membership{Position: Position{Index: 128, Term: 1}, Voters: []Member{{1, 2}}}).AppendTo(nil)
	encoded := slices.Concat(encodeUnknownField(Ignorable), untagged)
	snapshot := Snapshot{Membership: DecodeMembership(new(NewDecoder(encoded)))}
	if actual := DecodeSnapshot(new(NewDecoder(snapshot.AppendTo(nil)))).Membership.AppendTo(nil); !bytes.Equal(actual, encoded) {
		t.Errorf("the membership of the snapshot is encoded as %x, expected %x", actual, encoded)
	}
	d := NewDecoder(slices.Concat(encodeUnknownField(Required), untagged))
	if DecodeMembership(&d); !errors.Is(d.Err(), ErrUnknownField) {
		t.Errorf("a required field gave %v, expected ErrUnknownField", d.Err())
	}
}

func TestFrameWithoutFieldsDoesNotAllocate(t *testing.T) {
	buffer := make([]byte, 0, 1024)
	allocationCount := testing.AllocsPerRun(10, func() {
		info := FrameInfo{Boot: 1, RequiresProtocol6: true}
		_, messages, _ := SplitFrame(FinishFrame(PeerState{Host: 2}.AppendTo(buffer), &info))
		d := NewDecoder(messages)
		DecodePeerState(&d)
	})
	if allocationCount > 0 {
		t.Errorf("%v allocations, expected 0", allocationCount)
	}
}

func TestDowngradedFrameKeepsOnlyItsTrailerAndAsksForAReply(t *testing.T) {
	info := FrameInfo{Boot: 1, Echo: Watermark{1, 2, 3}, Heartbeat: true, SpeaksProtocol6: true}
	compatible := FinishFrame([]byte("messages"), &info)
	if actual, err := DowngradeFrame(compatible); err != nil || !bytes.Equal(actual, compatible) {
		t.Errorf("a frame of version 5 became %x with error %v, expected %x", actual, err, compatible)
	}
	expected := info
	expected.Heartbeat, expected.Hello, info.RequiresProtocol6 = false, true, true
	downgraded, downgradeErr := DowngradeFrame(FinishFrame([]byte("messages"), &info))
	if actual, messages, err := SplitFrame(downgraded); downgradeErr != nil || err != nil || actual != expected || len(messages) > 0 {
		t.Errorf("decoded %+v and %q with errors %v and %v, expected only %+v", actual, messages, downgradeErr, err, expected)
	}
}
