package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"runtime/metrics"
	"testing"
	"time"
)

type encodable interface{ AppendTo(buffer []byte) []byte }

// codec is the decoder of one type, and a generator of its values.
type codec struct {
	decode   func(*Decoder) encodable
	generate func(*rand.Rand) encodable
}

func newCodec[T encodable](decode func(*Decoder) T) codec {
	return codec{
		decode:   func(d *Decoder) encodable { return decode(d) },
		generate: func(random *rand.Rand) encodable { return generateValue[T](random) },
	}
}

var codecs = []codec{
	newCodec(DecodeAttemptID), newCodec(DecodePosition), newCodec(DecodeMembership), newCodec(DecodeMembershipChange),
	newCodec(DecodeHardState), newCodec(DecodeSnapshot), newCodec(DecodeWatermark), newCodec(DecodeCatalogMessage),
	newCodec(DecodeVoteRequest), newCodec(DecodeVoteResponse), newCodec(DecodeTimeoutNow),
	newCodec(DecodeTransferRequest), newCodec(DecodeIdentity), newCodec(DecodeMemberQueryResponse), newCodec(DecodeAppend),
	newCodec(DecodeAppendResponse), newCodec(DecodeAppendRejection), newCodec(DecodeHeartbeat),
	newCodec(DecodeHeartbeatResponse), newCodec(DecodeCommitNotice), newCodec(DecodeSnapshotOffer),
	newCodec(DecodeStreamRequest), newCodec(DecodeStreamDescription), newCodec(DecodeFetchNotice),
	newCodec(DecodeChunkRequest), newCodec(DecodeChunk), newCodec(DecodeForward), newCodec(DecodeForwardRejection),
	newCodec(DecodeReadRequest), newCodec(DecodeReadResponse),
	newCodec(DecodeRedundancyRequest), newCodec(DecodeRedundancyResponse),
	newCodec(DecodeRetentionNotice), newCodec(DecodeStateHash),
	newCodec(DecodeBatch), newCodec(DecodeRecord), newCodec(DecodeBatchDurable), newCodec(DecodeBatchCommitted),
	newCodec(DecodeBatchOrigins), newCodec(DecodeBatchStored),
	newCodec(DecodeReadQuery), newCodec(DecodeReadAnswer), newCodec(DecodeTermCheck),
}

func generateValue[T any](random *rand.Rand) (value T) {
	fillValue(random, reflect.ValueOf(&value).Elem())
	return value
}

// fillValue sets every field by reflection, so that a field which the encoding omits fails the round trip.
func fillValue(random *rand.Rand, value reflect.Value) {
	switch value.Kind() {
	case reflect.Bool:
		value.SetBool(random.IntN(2) == 0)
	case reflect.Int64:
		value.SetInt(int64(random.Int32()) * int64(time.Microsecond))
	case reflect.Int:
		value.SetInt(int64(random.Int32()))
	case reflect.Int8:
		value.SetInt(-random.Int64N(int64(1 - PriorityIneligible)))
	case reflect.String: // of unknown fields
		value.SetString(string(AppendBytes(AppendUvarint(nil, Ignorable(1000)), generateValue[[]byte](random))))
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(random, value.Elem())
	case reflect.Struct:
		for i := range value.NumField() {
			fillValue(random, value.Field(i))
		}
	case reflect.Array: // of ids, which are not zero
		for i := range 1 + random.IntN(value.Len()) {
			value.Index(i).SetUint(random.Uint64() | 1)
		}
	case reflect.Slice:
		length := 1 + random.IntN(4)
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		for i := range length {
			fillValue(random, value.Index(i))
		}
		learners, _ := value.Interface().([]Learner)
		for i := range learners {
			learners[i].Host |= 1 // no host has the id zero
		}
		entries, _ := value.Interface().([]Entry)
		for i := range entries {
			entries[i].Index, entries[i].Kind = entries[0].Index+uint64(i), entries[i].Kind%entryKindCount
		}
	default:
		// Half of the values are tiny, so that neighbouring entries often share a term and a boot.
		value.SetUint(random.Uint64() >> [...]int{63, random.IntN(64)}[random.IntN(2)])
	}
}

func TestRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, c := range codecs {
		for range 300 {
			expected := c.generate(random)
			encoded := expected.AppendTo([]byte{0xff})[1:]
			d := NewDecoder(encoded)
			if actual := c.decode(&d); d.Err() != nil || d.Len() != 0 || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %T %+v with error %v and %d bytes left, expected %+v",
					actual, actual, d.Err(), d.Len(), expected)
			}
			for length := range encoded {
				d.Reset(encoded[:length])
				actual := c.decode(&d)
				if m, hasFlags := clearOptionalFlags(expected); hasFlags && length == len(encoded)-1 {
					if d.Err() != nil || !reflect.DeepEqual(actual, m) {
						t.Fatalf("without the optional byte, decoded %+v with error %v, expected %+v", actual, d.Err(), m)
					}
				} else if d.Err() == nil && !endsBeforeFinalFields(encoded, length) {
					t.Fatalf("%T: the first %d of %d bytes decode without an error", expected, length, len(encoded))
				}
			}
		}
	}
}

// endsBeforeFinalFields reports whether encoded[:length] lacks only a list of tagged fields, or all but its first byte.
func endsBeforeFinalFields(encoded []byte, length int) bool {
	return StartsWithFields(encoded[length:]) || length > 1 && StartsWithFields(encoded[length-1:])
}

func getAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// checkDecode checks that input causes no large allocation, and that a value decoded from it encodes consistently.
func checkDecode(t *testing.T, c codec, input []byte) {
	d, before := NewDecoder(input), getAllocatedBytes()
	value := c.decode(&d)
	// The runtime reports small allocations late, in batches.
	if allocatedBytes := getAllocatedBytes() - before; allocatedBytes > uint64(4<<20+200*len(input)) {
		t.Fatalf("%T: decoding %d bytes allocated %d bytes", value, len(input), allocatedBytes)
	}
	if d.Err() != nil {
		return
	}
	encoded := value.AppendTo(nil)
	second := NewDecoder(encoded)
	if again := c.decode(&second).AppendTo(nil); second.Err() != nil || !bytes.Equal(again, encoded) {
		t.Fatalf("%T: %x encodes as %x, then as %x, with error %v", value, input, encoded, again, second.Err())
	}
}

func TestDecodeMutatedInput(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	for _, c := range codecs {
		for range 2000 {
			input := c.generate(random).AppendTo(nil)
			offset := random.IntN(len(input))
			// A varint of any size at any offset also makes huge lengths and counts.
			mutated := AppendUvarint(bytes.Clone(input[:offset]), random.Uint64()>>random.IntN(64))
			checkDecode(t, c, append(mutated, input[offset+1:]...))
		}
	}
}

func FuzzDecode(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 0))
	for i, c := range codecs {
		f.Add(uint8(i), c.generate(random).AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, index uint8, input []byte) { checkDecode(t, codecs[int(index)%len(codecs)], input) })
}

// clearOptionalFlags returns value without the flags of its optional last byte, and reports whether it had any.
func clearOptionalFlags(value any) (cleared any, hasFlags bool) {
	switch m := value.(type) {
	case Heartbeat:
		hasFlags = m.IsAnnouncement || m.IsForFormerMember
		m.IsAnnouncement, m.IsForFormerMember = false, false
		return m, hasFlags
	case HeartbeatResponse:
		hasFlags = m.CanStoreWhileIneligible || m.IsAnnouncement
		m.CanStoreWhileIneligible, m.IsAnnouncement = false, false
		return m, hasFlags
	}
	return value, false
}
