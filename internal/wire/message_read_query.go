package wire

// IsReadQuery reports whether k is that of a ReadQuery or of its answer.
func (k MessageKind) IsReadQuery() bool { return k == KindReadQuery || k == KindReadAnswer }

// ReadQuery asks a host whether its replicas of many groups are still in the sender's terms. Its envelope is empty.
type ReadQuery struct {
	// Number counts the sender's queries, from a random start in each boot.
	Number uint64
	// Checks holds encoded values of TermCheck.
	Checks []byte
}

// Kind implements Body.
func (ReadQuery) Kind() MessageKind { return KindReadQuery }

// AppendTo implements Body.
func (m ReadQuery) AppendTo(buffer []byte) []byte {
	return AppendBytes(AppendFixed64(buffer, m.Number), m.Checks)
}

// DecodeReadQuery reads the body of a KindReadQuery message.
func DecodeReadQuery(d *Decoder) ReadQuery {
	return ReadQuery{Number: d.ReadFixed64(), Checks: d.ReadBytes()}
}

// TermCheck is one group's part of a ReadQuery.
type TermCheck struct {
	Group GroupID
	Term  uint64
	// MembershipIndex is that of the committed membership in which the sender counts the results.
	MembershipIndex uint64
	// Voter is the replica id that this membership lists for the recipient, XOR its lineage.
	Voter uint64
}

// AppendTo appends the encoding of c to buffer.
func (c TermCheck) AppendTo(buffer []byte) []byte {
	return AppendFixed64(AppendUvarint(AppendUvarint(AppendUvarint(buffer, c.Group), c.Term), c.MembershipIndex), c.Voter)
}

// DecodeTermCheck reads a TermCheck.
func DecodeTermCheck(d *Decoder) TermCheck {
	return TermCheck{
		Group: GroupID(d.ReadUvarint()), Term: d.ReadUvarint(), MembershipIndex: d.ReadUvarint(), Voter: d.ReadFixed64(),
	}
}

// ReadAnswer answers the ReadQuery with Number. Its envelope is empty.
type ReadAnswer struct {
	Number uint64
	// Results holds one encoded TermResult for each check, in their order.
	Results []byte
}

// Kind implements Body.
func (ReadAnswer) Kind() MessageKind { return KindReadAnswer }

// AppendTo implements Body.
func (m ReadAnswer) AppendTo(buffer []byte) []byte {
	return AppendBytes(AppendFixed64(buffer, m.Number), m.Results)
}

// DecodeReadAnswer reads the body of a KindReadAnswer message.
func DecodeReadAnswer(d *Decoder) ReadAnswer {
	return ReadAnswer{Number: d.ReadFixed64(), Results: d.ReadBytes()}
}

// TermStatus is the outcome of a TermCheck.
type TermStatus uint8

// The outcomes of a TermCheck.
const (
	TermRefused   TermStatus = iota
	TermConfirmed            // the voter is in the term
	TermLed                  // the voter leads the term, in the same membership
)

// TermResult is one group's part of a ReadAnswer.
type TermResult struct {
	Status TermStatus
	// Commit is the leader's commit index, and Index covers every entry that had a result when the query arrived. Both
	// are encoded only with TermLed.
	Commit, Index uint64
}

// AppendTo appends the encoding of r to buffer.
func (r TermResult) AppendTo(buffer []byte) []byte {
	if buffer = append(buffer, byte(r.Status)); r.Status != TermLed {
		return buffer
	}
	return AppendUvarint(AppendUvarint(buffer, r.Commit), r.Index-r.Commit)
}

// DecodeTermResult reads a TermResult.
func DecodeTermResult(d *Decoder) TermResult {
	r := TermResult{Status: TermStatus(d.ReadUint8())}
	if r.Status == TermLed {
		r.Commit = d.ReadUvarint()
		r.Index = r.Commit + d.ReadUvarint()
	}
	if r.Status > TermLed || r.Index < r.Commit {
		d.Fail()
	}
	return r
}
