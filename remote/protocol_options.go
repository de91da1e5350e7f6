package remote

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"
)

// optionsFlag, in the opcode of a request, says that options precede the rest of its body: their count, and a tag and a value
// for each. A server ignores the tags that it does not know. A client sends options only to a host with featureOptions.
const optionsFlag = 1 << 16

const (
	tagTimeout = iota + 1
	tagMinIndex
	tagMinTerm
)

// requestOptions holds the optional fields of a request. Zero is the default of each, and is not sent.
type requestOptions struct {
	// timeout is the time after which the client no longer waits for the reply to a read.
	timeout           time.Duration
	minIndex, minTerm uint64
}

// appendNumbers appends the count and the options.
func (o *requestOptions) appendNumbers(numbers []uint64) []uint64 {
	countIndex := len(numbers)
	numbers = append(numbers, 0)
	for tag, value := range [...]uint64{tagTimeout: uint64(o.timeout), tagMinIndex: o.minIndex, tagMinTerm: o.minTerm} {
		if value != 0 {
			numbers = append(numbers, uint64(tag), value)
			numbers[countIndex]++
		}
	}
	return numbers
}

// decode returns the bytes that follow the options.
func (o *requestOptions) decode(data []byte) ([]byte, error) {
	count, size := binary.Uvarint(data)
	if size <= 0 {
		return nil, fmt.Errorf("%w: it has no count of options", errMalformedFrame)
	}
	data = data[size:]
	for range count {
		var tag, value uint64
		var err error
		if data, err = decodeNumbers(data, &tag, &value); err != nil {
			return nil, err
		}
		switch tag {
		case tagTimeout:
			o.timeout = time.Duration(min(value, math.MaxInt64))
		case tagMinIndex:
			o.minIndex = value
		case tagMinTerm:
			o.minTerm = value
		}
	}
	return data, nil
}
