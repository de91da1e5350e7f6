package wire

import (
	"cmp"
	"errors"
)

// RefusalCode tells a dialer what the refusal of its handshake means for it.
type RefusalCode uint8

// The codes. A dialer treats an unknown one as RefusalOther.
const (
	RefusalOther          RefusalCode = iota
	RefusalWrongPeer                  // the acceptor is another host or cluster than the hello names
	RefusalDeclaredLost               // the dialer's data directory was declared lost
	RefusalDecommissioned             // the dialer's id is decommissioned
	RefusalDuplicateID                // another process answers with the dialer's id, from a copy of the same directory
)

// RefusalError is the refusal of a handshake. Text is only for people, and is empty if nothing was refused.
type RefusalError struct {
	Code RefusalCode
	Text string
}

func (e RefusalError) Error() string { return "refused: " + e.Text }

// NewRefusal returns the refusal that err wraps, or else one with the text of err.
func NewRefusal(err error) RefusalError {
	if refusal, isRefusal := errors.AsType[RefusalError](err); isRefusal {
		return refusal
	}
	return RefusalError{Text: cmp.Or(err.Error(), "invalid handshake info")}
}
