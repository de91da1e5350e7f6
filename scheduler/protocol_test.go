package scheduler

import (
	"net"
	"slices"
	"testing"
	"time"
)

const firstHostHandshake = "\x00TRSCHD1\x01\x00\x00\x00\x00\x00\x00\x00"

func TestOnlyRenewalsAllowASecondCopy(t *testing.T) {
	for _, command := range [][]byte{
		AppendRenewLease(nil, "w", nil), AppendRegisterWorker(nil, "w", 1), AppendSubmitTask(nil, "t", nil),
		AppendFinishTask(nil, "t", "w"),
	} {
		encoded, err := encodeRequest(&Request{Command: command})
		checkError(t, err)
		if kind := CommandKind(command[0]); encoded.AllowSecondCopy != (kind == RenewLease) {
			t.Errorf("command kind %d has AllowSecondCopy = %v", kind, encoded.AllowSecondCopy)
		}
	}
}

// The frames are those of docs/internals/client-protocol.md, as a client in another language builds them.
func TestDocumentedFramesAreServed(t *testing.T) {
	t.Parallel()
	_, address := startSingleHost(t)
	client := newTestClient(t, ClientConfig{Seeds: []string{address}})
	waitUntil(t, "the preconditions are enabled", func() bool {
		reply, _ := client.remote.Read(t.Context(), testGroup, []byte{byte(operationGetLeaseClock)})
		return len(reply.Value.Data) > 0
	})
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	checkError(t, err)
	defer func() { checkError(t, conn.Close()) }()
	checkError(t, conn.SetDeadline(time.Now().Add(testTimeout)))
	frames := newFrameReader(conn)
	for _, test := range []struct {
		input string
		// expectedHeader holds the ID, the operation, the outcome and the code.
		expectedHeader []uint64
		expectedBody   string
	}{
		{firstHostHandshake, []uint64{0, 0, 0, 1}, "test"},
		{"\x0c\x00\x00\x00\x01\x01\x00\x09\x00\x03\x01tspec", []uint64{1, 0, 2, 1}, "\x00"},
		{"\x04\x00\x00\x00\x02\x01\x02t", []uint64{2, 2, 2, 1}, "\x01\x00spec"},
		{"\x04\x00\x00\x00\x03\x01\x01w", []uint64{3, 1, 2, 2}, ""},
		{"\x03\x00\x00\x00\x04\x01\x03", []uint64{4, 3, 2, 1}, ""},
		{"\x03\x00\x00\x00\x05\x09\x03", []uint64{5, 0, 1, 0}, "\x03group not found: host 1 has no replica of group 9"},
	} {
		_, err := conn.Write([]byte(test.input))
		checkError(t, err)
		frame, err := frames.readFrame()
		checkError(t, err)
		reader := fieldReader{rest: frame}
		var header []uint64
		for range 8 {
			header = append(header, reader.readNumber())
		}
		if !slices.Equal(header[:4], test.expectedHeader) || string(reader.rest) != test.expectedBody {
			t.Errorf("the reply to %q has header %v and body %q, expected %v and %q",
				test.input, header, reader.rest, test.expectedHeader, test.expectedBody)
		}
	}
}
