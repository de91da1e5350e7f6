package remote

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func encodeStateEvent(t *testing.T, key, data string) string {
	var output strings.Builder
	encoder := eventEncoder{output: &output}
	encoder.encodeEvent(&termraft.Event{Kind: termraft.EventState, Key: key, Data: []byte(data)})
	require.NoError(t, encoder.flushText())
	return output.String()
}

func TestServerSentEventKeepsAnyBytesInsideItsData(t *testing.T) {
	actual := encodeStateEvent(t, "a\n\nid: 1", "\xff")
	if expected := "event: state\nid: \ndata: " + `{"data_base64":"/w==","key":"a\n\nid: 1"}` + "\n\n"; actual != expected {
		t.Errorf("the event is %q, expected %q", actual, expected)
	}
}

func TestServerSentEventIsEncodedInPiecesAsItWouldBeAtOnce(t *testing.T) {
	for offset := range 16 {
		text := strings.Repeat("a", offset) + strings.Repeat("é\n\u2028\U0001F600<\"", 3*flushBytes/12)
		binary := text + "\xff"
		for _, test := range []struct {
			key, data string
			fields    map[string]any
		}{
			{text, binary, map[string]any{"key": text, "data_base64": []byte(binary)}},
			{binary, text, map[string]any{"key_base64": []byte(binary), "data": text}},
			{"", "", map[string]any{"key": "", "data": ""}},
		} {
			expected, err := json.Marshal(test.fields)
			require.NoError(t, err)
			if encodeStateEvent(t, test.key, test.data) != "event: state\nid: \ndata: "+string(expected)+"\n\n" {
				t.Errorf("the event with key %.20q and data %.20q differs from the result of json.Marshal", test.key, test.data)
			}
		}
	}
}
