// Package session is the replicated table that makes a client's commands apply at most once. The table also
// holds the application version that the group requires, which so reaches every snapshot and backup.
//
// A Table changes only through log entries, so it is the same on all replicas. The constants of this package are part
// of the log format: changing one needs a new operation kind.
package session

import (
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Kind selects what an Operation does.
type Kind uint8

// The operation kinds.
const (
	KindRegister       Kind = iota + 1 // add Client, with a window of Argument sequence numbers
	KindUnregister                     // remove Client
	KindCommand                        // apply Data, unless Client has had the sequence number in Argument applied
	KindRequireVersion                 // raise the required application version to Argument; Client is zero
)

// Operation is the content of a wire.EntrySession entry.
type Operation struct {
	Kind     Kind
	Client   uint64
	Argument uint64
	Data     []byte
	// HasDoubleChecksum selects what a Table stores of a KindCommand. It needs protocol version 7; see computeChecksum.
	HasDoubleChecksum bool
}

// doubleChecksumFlag, in the encoded kind, is Operation.HasDoubleChecksum.
const doubleChecksumFlag = 1 << 7

// maxOperationHeaderBytes covers the kind, the client and the longest varint.
const maxOperationHeaderBytes = 1 + 8 + 10

// Encode returns the entry data of o.
func (o Operation) Encode() []byte {
	return append(o.AppendHeader(make([]byte, 0, maxOperationHeaderBytes+len(o.Data))), o.Data...)
}

// AppendHeader appends the part of Encode's result that precedes Data.
func (o Operation) AppendHeader(buffer []byte) []byte {
	kind := byte(o.Kind)
	if o.HasDoubleChecksum {
		kind |= doubleChecksumFlag
	}
	return wire.AppendUvarint(wire.AppendFixed64(append(buffer, kind), o.Client), o.Argument)
}

// DecodeOperation reads the result of Encode. The operation's Data aliases data.
func DecodeOperation(data []byte) (Operation, error) {
	d := wire.NewDecoder(data)
	o := Operation{Kind: Kind(d.ReadUint8()), Client: d.ReadFixed64(), Argument: d.ReadUvarint()}
	if o.Kind == KindCommand|doubleChecksumFlag {
		o.Kind, o.HasDoubleChecksum = KindCommand, true
	}
	o.Data = d.ReadRaw(uint64(d.Len()))
	if err := d.Err(); err != nil {
		return o, fmt.Errorf("session operation: %w", err)
	}
	return o, o.Validate()
}

// Validate returns an error if a Table cannot apply o.
func (o Operation) Validate() error {
	switch {
	case o.Kind < KindRegister || o.Kind > KindRequireVersion:
		return fmt.Errorf("session operation kind %d is unknown to this build", o.Kind)
	case o.Client == 0 && o.Kind != KindRequireVersion:
		return fmt.Errorf("client is %d, expected an id from RegisterClient", o.Client)
	case o.Kind == KindRegister && !isValidWindow(o.Argument):
		return fmt.Errorf("window is %d, expected 1 to %d", int64(o.Argument), MaxWindow)
	case o.Kind == KindCommand && o.Argument == 0:
		return fmt.Errorf("sequence is %d, expected at least 1", o.Argument)
	}
	return nil
}

func isValidWindow(window uint64) bool { return window >= 1 && window <= MaxWindow }
