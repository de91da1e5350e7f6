package wire

// Exchange renews every announcement that its sender has made to the recipient's host, except the withdrawn ones. It is
// complete in itself, so the loss of one changes nothing. Its envelope is empty, and its steps are values of
// FrameInfo.Sequence.
type Exchange struct {
	// Withdrawals lists all those from the step Since on.
	Since       uint64
	Withdrawals []Withdrawal
	// AcknowledgedStep is that of the latest Exchange that the sender has received from AcknowledgedBoot.
	AcknowledgedBoot BootID
	AcknowledgedStep uint64
	// IsReply says that the recipient must not answer.
	IsReply bool
}

// Withdrawal ends the announcements for Term of Group that its sender has made up to Step.
type Withdrawal struct {
	Group      GroupID
	Term, Step uint64
}

// Kind implements Body.
func (Exchange) Kind() MessageKind { return KindExchange }

// AppendTo implements Body.
func (m Exchange) AppendTo(buffer []byte) []byte {
	buffer = AppendBool(AppendUvarint(AppendFixed64(buffer, m.AcknowledgedBoot), m.AcknowledgedStep), m.IsReply)
	buffer = AppendUvarint(AppendUvarint(buffer, m.Since), uint64(len(m.Withdrawals)))
	for _, w := range m.Withdrawals {
		buffer = AppendUvarint(AppendUvarint(AppendUvarint(buffer, w.Group), w.Term), w.Step-m.Since)
	}
	return buffer
}

// DecodeExchange reads the body of a KindExchange message.
func DecodeExchange(d *Decoder) Exchange {
	const minWithdrawalBytes = 3
	m := Exchange{
		AcknowledgedBoot: BootID(d.ReadFixed64()), AcknowledgedStep: d.ReadUvarint(), IsReply: d.ReadBool(), Since: d.ReadUvarint(),
	}
	for range d.ReadCount(minWithdrawalBytes) {
		m.Withdrawals = append(m.Withdrawals, Withdrawal{
			Group: GroupID(d.ReadUvarint()), Term: d.ReadUvarint(), Step: m.Since + d.ReadUvarint(),
		})
	}
	return m
}
