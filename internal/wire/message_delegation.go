package wire

// The message kinds of a follower that cannot store its own proposals. They need the finalization of protocol version 6.
const (
	KindDelegation MessageKind = iota + 70
	KindDelegatedCommit
)

// Delegation is a Forward whose recipient also reports the commit of each entry. DecodeForward reads its body.
type Delegation struct{ Forward }

// Kind implements Body.
func (Delegation) Kind() MessageKind { return KindDelegation }

// DelegatedCommit says that an attempt of a Delegation has committed at Index, in the term of that attempt.
type DelegatedCommit struct {
	Attempt AttemptID
	Index   uint64
}

// Kind implements Body.
func (DelegatedCommit) Kind() MessageKind { return KindDelegatedCommit }

// AppendTo implements Body.
func (m DelegatedCommit) AppendTo(buffer []byte) []byte {
	return AppendUvarint(m.Attempt.AppendTo(buffer), m.Index)
}

// DecodeDelegatedCommit reads the body of a KindDelegatedCommit message.
func DecodeDelegatedCommit(d *Decoder) DelegatedCommit {
	return DelegatedCommit{Attempt: DecodeAttemptID(d), Index: d.ReadUvarint()}
}
