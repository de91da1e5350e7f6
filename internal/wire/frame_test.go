package wire

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"
)

type encodedMessage struct {
	envelope Envelope
	body     []byte
}

func generateFrame(random *rand.Rand) (frame []byte, info FrameInfo, messages []encodedMessage) {
	for range random.IntN(8) {
		if body, isBody := codecs[random.IntN(len(codecs))].generate(random).(Body); isBody {
			envelope := generateValue[Envelope](random)
			frame = AppendMessage(frame, &envelope, body)
			envelope.Kind = body.Kind()
			messages = append(messages, encodedMessage{envelope, body.AppendTo(nil)})
		}
	}
	info = generateValue[FrameInfo](random)
	info.SpeaksProtocol6 = info.SpeaksProtocol6 || info.RequiresProtocol6
	info.IsProtocol6Finalized = info.IsProtocol6Finalized && info.RequiresProtocol6
	if !info.RequiresProtocol6 {
		info.Service = ServiceReport{}
	}
	return FinishFrame(frame, &info), info, messages
}

func parseFrame(frame []byte) (info FrameInfo, messages []encodedMessage, err error) {
	info, encoded, err := SplitFrame(frame)
	for d := NewDecoder(encoded); err == nil && d.Len() > 0; err = d.Err() {
		var m encodedMessage
		m.body = DecodeMessage(&d, &m.envelope)
		messages = append(messages, m)
	}
	return info, messages, err
}

func TestFrameRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	for range 5000 {
		frame, expectedInfo, expected := generateFrame(random)
		info, messages, err := parseFrame(frame)
		if err != nil || info != expectedInfo || !reflect.DeepEqual(messages, expected) {
			t.Fatalf("parsed %+v and %v with error %v, expected %+v and %v",
				info, messages, err, expectedInfo, expected)
		}
	}
}

// The length of a FrameInfo must fit into the frame's last byte.
func TestLargestFrameInfo(t *testing.T) {
	const largest = 1<<64 - 1
	watermark := Watermark{Generation: largest, Boot: largest, Sequence: largest}
	expected := FrameInfo{
		Boot: largest, Sequence: largest, Watermark: watermark, Echo: watermark, AppVersion: largest,
		Incarnation: largest, Catalog: CatalogStamp{Lineage: largest, Epoch: largest}, RoundSteps: largest,
		Directory: 1<<32 - 1, EchoDirectory: 1<<32 - 1, SpeaksProtocol6: true,
		Timing: Timing{SentAt: largest, Echo: largest, Held: largest},
		Report: HostReport{Priority: PriorityIneligible, Load: 1<<31 - 1, RoundTrip: 30 * time.Minute, WriteTime: 30 * time.Minute},
	}
	if info, messages, err := SplitFrame(FinishFrame(nil, &expected)); err != nil || info != expected ||
		len(messages) > 0 {
		t.Errorf("SplitFrame = %+v, %x, %v", info, messages, err)
	}
}

// rawBody is a body of any kind that is already encoded.
type rawBody encodedMessage

func (b rawBody) Kind() MessageKind             { return b.envelope.Kind }
func (b rawBody) AppendTo(buffer []byte) []byte { return append(buffer, b.body...) }

func FuzzFrame(f *testing.F) {
	random := rand.New(rand.NewPCG(5, 0))
	for range 50 {
		frame, _, _ := generateFrame(random)
		f.Add(frame)
		f.Add(frame[random.IntN(len(frame)):])
		f.Add(frame[:random.IntN(len(frame))])
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		original := bytes.Clone(frame)
		info, messages, err := parseFrame(frame)
		if !bytes.Equal(frame, original) {
			t.Fatalf("parsing changed the frame %x", original)
		}
		if err != nil {
			return
		}
		var encoded []byte
		for _, m := range messages {
			encoded = AppendMessage(encoded, &m.envelope, rawBody(m))
		}
		secondInfo, second, err := parseFrame(FinishFrame(encoded, &info))
		if err != nil || secondInfo != info || !reflect.DeepEqual(second, messages) {
			t.Fatalf("frame %x parses differently once encoded again: %v", frame, err)
		}
	})
}
