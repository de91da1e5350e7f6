package remote

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"unicode/utf8"

	"github.com/lorimer-scheduling/termraft"
)

// encodedPieceBytes is the part of a key or of data that is encoded at once. It is a multiple of 3, so that base64 pads only the last.
const encodedPieceBytes = 6 << 10

// eventEncoder writes server-sent events. It holds about flushBytes of text, however large an event is, because all watchers share
// the event itself.
type eventEncoder struct {
	output io.Writer
	text   []byte
	err    error // of the first write that has failed
}

// encodeEvent gives an event without a cursor an empty id, which makes a client drop its Last-Event-ID.
func (e *eventEncoder) encodeEvent(event *termraft.Event) {
	id := ""
	if hasCursor(event.Kind) {
		id = event.Cursor.String()
	}
	e.text = fmt.Appendf(e.text, "event: %v\nid: %s\ndata: {", event.Kind, id)
	if event.Kind == termraft.EventState || event.Kind == termraft.EventChange {
		encodeEventField(e, "data", event.Data, utf8.Valid(event.Data))
		e.text = append(e.text, ',')
		encodeEventField(e, "key", event.Key, utf8.ValidString(event.Key))
	}
	e.text = append(e.text, "}\n\n"...)
}

func encodeEventField[T string | []byte](e *eventEncoder, name string, value T, isUTF8 bool) {
	if !isUTF8 {
		name += "_base64"
	}
	e.text = fmt.Appendf(e.text, `%q:"`, name)
	for len(value) > 0 && e.err == nil {
		end := min(len(value), encodedPieceBytes)
		if isUTF8 {
			for end < len(value) && !utf8.RuneStart(value[end]) {
				end++
			}
			quoted, _ := json.Marshal(string(value[:end])) // a string has no error
			e.text = append(e.text, quoted[1:len(quoted)-1]...)
		} else {
			e.text = base64.StdEncoding.AppendEncode(e.text, []byte(value[:end]))
		}
		if value = value[end:]; len(e.text) >= flushBytes {
			_ = e.flushText() // e.err keeps it
		}
	}
	e.text = append(e.text, '"')
}

func (e *eventEncoder) flushText() error {
	if e.err == nil && len(e.text) > 0 {
		_, e.err = e.output.Write(e.text)
	}
	e.text = e.text[:0]
	return e.err
}
