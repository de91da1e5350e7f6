package remote

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

const (
	// MaxWatchKeyBytes is the size limit of the key or the prefix of a watch.
	MaxWatchKeyBytes = 4 << 10
	// watchWindowBytes is the size of the events that a host may send to a watch beyond those that its caller has taken.
	watchWindowBytes = 128 << 10
	// eventOverheadBytes is what an event counts besides its key and its data, as in EventWatcher.ReadEvents.
	eventOverheadBytes = 80
	// eventProgress is the kind of an event that only advances the client's cursor.
	eventProgress termraft.EventKind = 0
)

func getEventSize(event *termraft.Event) int {
	return eventOverheadBytes + len(event.Key) + len(event.Data)
}

// watchRequest is the data of opcodeWatch.
type watchRequest struct {
	keys   termraft.KeySet
	cursor termraft.Cursor
	// silenceTimeout is the time without input after which the client gives up the connection's watches.
	silenceTimeout time.Duration
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

func appendCursor(buffer []byte, cursor termraft.Cursor) []byte {
	return appendNumbers(buffer, cursor.Lineage, cursor.Index, cursor.Term, uint64(cursor.Ordinal))
}

func decodeCursor(data []byte, cursor *termraft.Cursor) ([]byte, error) {
	var ordinal uint64
	data, err := decodeNumbers(data, &cursor.Lineage, &cursor.Index, &cursor.Term, &ordinal)
	cursor.Ordinal = uint32(min(ordinal, math.MaxUint32))
	return data, err
}

func (r *watchRequest) encode() []byte {
	var isPrefix uint64
	if r.keys.IsPrefix {
		isPrefix = 1
	}
	return append(appendNumbers(appendCursor(nil, r.cursor), uint64(r.silenceTimeout), isPrefix), r.keys.Key...)
}

func decodeWatchRequest(data []byte) (request watchRequest, err error) {
	var timeout, isPrefix uint64
	if data, err = decodeCursor(data, &request.cursor); err == nil {
		data, err = decodeNumbers(data, &timeout, &isPrefix)
	}
	switch {
	case err != nil:
		return request, fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	case len(data) > MaxWatchKeyBytes:
		return request, fmt.Errorf("%w: the key of the watch has %d bytes, expected at most %d", termraft.ErrTooLarge, len(data), MaxWatchKeyBytes)
	}
	request.keys = termraft.KeySet{Key: string(data), IsPrefix: isPrefix != 0}
	request.silenceTimeout = time.Duration(min(timeout, math.MaxInt64))
	return request, nil
}

func hasCursor(kind termraft.EventKind) bool {
	return kind != termraft.EventReset && kind != termraft.EventState
}

// appendEventHeader appends what precedes the key and the data of event.
func appendEventHeader(buffer []byte, event *termraft.Event) []byte {
	buffer = appendNumbers(buffer, uint64(event.Kind), uint64(len(event.Key)), uint64(len(event.Data)))
	if hasCursor(event.Kind) {
		buffer = appendCursor(buffer, event.Cursor)
	}
	return buffer
}

// decodeEvent returns the first event in data, whose Data aliases that, and the rest.
func decodeEvent(data []byte) (event termraft.Event, rest []byte, err error) {
	var kind, keyLength, dataLength uint64
	data, err = decodeNumbers(data, &kind, &keyLength, &dataLength)
	if event.Kind = termraft.EventKind(kind); err == nil && hasCursor(event.Kind) {
		data, err = decodeCursor(data, &event.Cursor)
	}
	switch size := uint64(len(data)); {
	case err != nil:
		return event, nil, err
	case kind > uint64(termraft.EventChange) || keyLength > size || dataLength > size-keyLength:
		return event, nil, fmt.Errorf("%w: an event has kind %d and %d + %d bytes, of which %d are left", errMalformedFrame, kind, keyLength, dataLength, size)
	}
	end := keyLength + dataLength
	if event.Key = string(data[:keyLength]); dataLength > 0 {
		event.Data = data[keyLength:end:end]
	}
	return event, data[end:], nil
}

// isWatchHeartbeat reports whether r is a heartbeat, or the report of a cursor that can replace one.
func (r *wireReply) isWatchHeartbeat() bool {
	return r.opcode == opcodeWatch && r.Err == nil && (len(r.Value.Data) == 0 || termraft.EventKind(r.Value.Data[0]) == eventProgress)
}
