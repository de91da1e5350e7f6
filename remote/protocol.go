package remote

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// The protocol is described in docs/internals/client-protocol.md.
const (
	// protocolMagic starts a connection and names the protocol version. No HTTP request starts with it.
	protocolMagic    = "\x00TRSCHD1"
	handshakeBytes   = len(protocolMagic) + 8
	handshakeTimeout = 5 * time.Second
	// anyHost is the expected host in the handshake with a seed.
	anyHost = termraft.HostID(0)
	// controlID is the ID of the replies that concern the connection: first the answer to the handshake, and later the
	// shutdown notice.
	controlID           = 0
	maxReplyHeaderBytes = 8 * binary.MaxVarintLen64
	maxMessageBytes     = 16 << 10
)

// opcode is the type of a request in the protocol.
type opcode uint64

const (
	opcodeProposeIdempotent opcode = iota
	// In a short read, the opcode is also the first byte of the query.
	opcodeShortRead1
	opcodeShortRead2
	// opcodeProbe is a read barrier with no result. It tests whether a host can serve the group.
	opcodeProbe
	opcodeRead
	opcodeRegisterSession
	opcodeProposeOnce
	opcodeLocateGroup
	opcodeResolveHost
	// opcodeReportProgress asks for a reply with its ID at once, and after each chunk of the connection's later requests.
	opcodeReportProgress
	// opcodeWatch has many replies, which hold events, until one holds an error.
	opcodeWatch
	// opcodeAddCredit and opcodeCancel have the ID of an earlier request, and no reply of their own.
	opcodeAddCredit
	opcodeCancel
)

// The callDuration in the reply to the handshake holds these flags.
const (
	// featureOptions says that the server has options, watches and cancellation.
	featureOptions = 1 << iota
	// featureResumption says that a resumed TLS session passes the same checks as a new one.
	featureResumption
)

// progressRequestID is the ID that a Client gives to opcodeReportProgress. No attempt has it, so the refusal of a host
// that does not know the opcode is ignored.
const progressRequestID = math.MaxUint64

func (o opcode) isProposal() bool { return o == opcodeProposeIdempotent || o == opcodeProposeOnce }

func (o opcode) isShortRead() bool { return o == opcodeShortRead1 || o == opcodeShortRead2 }

// isCancelable reports whether the request has no effect, and a cost that opcodeCancel can save.
func (o opcode) isCancelable() bool { return o.isRead() || o == opcodeWatch }

func (o opcode) isRead() bool { return o == opcodeRead || o.isShortRead() }

// isLookup reports whether a host can answer without the group's majority.
func (o opcode) isLookup() bool { return o == opcodeLocateGroup || o == opcodeResolveHost }

// selectOpcode validates request and returns its opcode.
func selectOpcode(request *Request) (opcode, error) {
	err := validateRequestSize(request.Data)
	switch request.Operation {
	case OperationPropose:
		return opcodeProposeOnce, err
	case OperationProposeIdempotent:
		return opcodeProposeIdempotent, err
	case OperationRead:
		if len(request.Data) > 0 && opcode(request.Data[0]).isShortRead() {
			return opcode(request.Data[0]), err
		}
		return opcodeRead, err
	}
	return 0, fmt.Errorf("%w: unknown operation %d", ErrInvalidRequest, request.Operation)
}

// wireRequest is one attempt in the protocol.
type wireRequest struct {
	id     uint64
	group  termraft.GroupID
	opcode opcode
	// client and sequence are sent with opcodeProposeOnce.
	client   termraft.ClientID
	sequence uint64
	options  requestOptions
	data     []byte
}

// wireReply is a Reply with the fields that only the client's routing and its observer use.
type wireReply struct {
	Reply
	id     uint64
	opcode opcode
	// leader is the answering host in the reply to the handshake, whose value is the cluster id.
	leader       termraft.HostID
	callDuration time.Duration
}

func appendHandshake(buffer []byte, host termraft.HostID) []byte {
	return binary.LittleEndian.AppendUint64(append(buffer, protocolMagic...), uint64(host))
}

func checkHandshake(handshake []byte, localHost termraft.HostID) error {
	if magic := string(handshake[:len(protocolMagic)]); magic != protocolMagic {
		return fmt.Errorf("the connection starts with %q, expected %q: this port serves the pipelined protocol",
			magic, protocolMagic)
	}
	host := termraft.HostID(binary.LittleEndian.Uint64(handshake[len(protocolMagic):]))
	if host != localHost && host != anyHost {
		return fmt.Errorf("the client expects host %d, but this is host %d", host, localHost)
	}
	return nil
}

func appendRequest(buffer []byte, request *wireRequest) []byte {
	data, header := request.data, append(make([]uint64, 0, 16), request.id, uint64(request.group), uint64(request.opcode))
	switch {
	case request.options != requestOptions{}:
		if request.opcode.isShortRead() {
			header[2] = uint64(opcodeRead)
		}
		header[2] |= optionsFlag
		header = request.options.appendNumbers(header)
	case request.opcode.isShortRead():
		data = data[1:]
	}
	if request.opcode == opcodeProposeOnce {
		header = append(header, uint64(request.client), request.sequence)
	}
	return appendFrame(buffer, data, header...)
}

// readRequest returns a request whose data is valid until the next read.
func (r frameReader) readRequest() (request wireRequest, err error) {
	frame, err := r.readFrame()
	if err == nil {
		request.data, err = decodeNumbers(frame, &request.id, (*uint64)(&request.group), (*uint64)(&request.opcode))
	}
	if err == nil && request.opcode&optionsFlag != 0 && !(request.opcode &^ optionsFlag).isShortRead() {
		request.opcode &^= optionsFlag
		request.data, err = request.options.decode(request.data)
	}
	switch {
	case err != nil:
	case request.id == controlID:
		err = fmt.Errorf("%w: the request has ID %d, which is reserved", errMalformedFrame, controlID)
	case request.opcode == opcodeProposeOnce:
		request.data, err = decodeNumbers(request.data, (*uint64)(&request.client), &request.sequence)
	case request.opcode.isShortRead():
		request.data = frame[len(frame)-len(request.data)-1:]
	}
	return request, err
}

// appendReply sends the status 0 for an error, and otherwise the value's code plus 1.
func appendReply(buffer []byte, reply *wireReply) []byte {
	status := uint64(reply.Value.Code) + 1
	payload := reply.Value.Data
	if reply.Err != nil {
		message := reply.Err.Error()
		status = 0
		payload = append(binary.AppendUvarint(nil, encodeCause(reply.Err)), message[:min(len(message), maxMessageBytes)]...)
	}
	return appendFrame(buffer, payload, reply.id, uint64(reply.opcode), uint64(reply.Outcome), status,
		reply.Index, reply.Term, uint64(reply.leader), uint64(reply.callDuration))
}

// readReply returns a reply that does not alias the reader's buffer.
func (r frameReader) readReply() (reply wireReply, err error) {
	frame, err := r.readFrame()
	if err != nil {
		return reply, err
	}
	var outcome, status, callDuration, cause uint64
	payload, err := decodeNumbers(frame, &reply.id, (*uint64)(&reply.opcode), &outcome, &status,
		&reply.Index, &reply.Term, (*uint64)(&reply.leader), &callDuration)
	reply.Outcome = termraft.Outcome(outcome)
	reply.callDuration = time.Duration(callDuration)
	switch {
	case err != nil:
	case outcome > math.MaxUint8 || status > math.MaxUint8+1:
		err = fmt.Errorf("%w: the reply has outcome %d and status %d", errMalformedFrame, outcome, status)
	case status == 0:
		payload, err = decodeNumbers(payload, &cause)
		reply.Err = decodeError(reply.Outcome, cause, string(payload))
	default:
		reply.Value.Code = uint8(status - 1)
		if len(payload) > 0 {
			reply.Value.Data = slices.Clone(payload)
		}
	}
	return reply, err
}
