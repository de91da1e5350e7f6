package history

import (
	"encoding/binary"
	"math"
	"time"
)

// Outcome is the result of one attempt.
type Outcome uint8

// The first three outcomes have the values of the library's. A successful read is Committed.
const (
	Unknown Outcome = iota
	NotLeader
	Committed
	NoReply // the client received no result: the host stopped, or the client's timeout expired
)

// NoValue is the Value of a successful read that found no such worker. Such a read must report its Index.
const NoValue = math.MaxUint64

// An attempt's flags are its Outcome and these bits.
const (
	unappliedFlag = 4
	sessionFlag   = 8
)

// classShift is the position of a request's Class, above its Worker and the flag Unmeasured.
const classShift = 33

// Request is one write or linearizable read, which a client attempts until it succeeds or is abandoned.
type Request struct {
	ID         uint64 // of a write: nonzero and unique in the run; source<<40 | counter encodes best
	Group      uint64
	Worker     uint32 // the key
	Checksum   uint32 // of a write's payload
	Intended   Time   // when the load schedule issues the request
	Class      uint8  // of traffic, for the figures
	Read       bool
	Unmeasured bool // checked, but excluded from the counts and latencies
}

// Attempt is one library call on behalf of a request.
type Attempt struct {
	Outcome      Outcome
	Host         int
	Start, End   Time          // on the client: before the send, and after the reply
	CallDuration time.Duration // on the host
	WriteDelay   time.Duration // from Start until the client wrote the request to its socket, or 0 if not measured

	// Index and Term identify the entry of a Committed write. For a successful read, Index is 0 or an index that the
	// replica had applied after the read barrier.
	Index, Term uint64
	// Value is the result of a successful read: the index of the worker's latest applied write. For a Committed write
	// it is 0, or 1 + the index of the write whose result this one has modified.
	Value uint64
	// Unapplied marks a Committed write whose call ended before the entry was applied. It does not end the request.
	Unapplied bool
	// HasSession marks each attempt of a write that uses ProposeOnce. Such a write has at most one entry, which every
	// Committed attempt reports after it was applied.
	HasSession bool
}

// Ticket identifies a recorded request.
type Ticket struct {
	stream  *stream
	ordinal uint64
}

// BeginRequest records request. It must precede the first attempt, so that the record exists if the client is killed.
func (r *Recorder) BeginRequest(request Request) Ticket {
	s := r.getStream(request.Group)
	buffer := s.beginRecord()
	if request.Read {
		buffer = append(buffer, recordRead)
	} else {
		buffer = s.requestIDs.appendTagAndID(buffer, recordWrite, request.ID)
		buffer = binary.LittleEndian.AppendUint32(buffer, request.Checksum)
	}
	workerAndFlag := uint64(request.Class)<<classShift | uint64(request.Worker)<<1
	if request.Unmeasured {
		workerAndFlag |= 1
	}
	s.requestCount++
	ticket := Ticket{s, s.requestCount}
	s.endRecord(s.appendTime(binary.AppendUvarint(buffer, workerAndFlag), request.Intended))
	return ticket
}

func (c *codec) readRequest(d *decoder, tag byte) Request {
	request := Request{Read: tag&kindMask == recordRead}
	if !request.Read {
		request.ID, request.Checksum = c.requestIDs.readID(d, tag), d.readUint32()
	}
	workerAndFlag := d.readUvarint()
	request.Worker, request.Unmeasured = uint32(workerAndFlag>>1), workerAndFlag&1 != 0
	request.Class, request.Intended = uint8(workerAndFlag>>classShift), c.readTime(d)
	c.requestCount++
	return request
}

// RecordAttempt records an attempt that has ended. The first Committed attempt ends the request. Attempts may
// overlap, provided that the client records all of them, also those that end later.
func (t Ticket) RecordAttempt(attempt Attempt) {
	s, flags := t.stream, byte(attempt.Outcome)
	if attempt.Unapplied {
		flags |= unappliedFlag
	}
	if attempt.HasSession {
		flags |= sessionFlag
	}
	buffer := t.beginRecord(recordAttempt | flags<<kindBits)
	buffer = binary.AppendVarint(buffer, int64(attempt.Host))
	buffer = s.appendTime(s.appendTime(buffer, attempt.Start), attempt.End)
	buffer = appendDuration(appendDuration(buffer, attempt.CallDuration), attempt.WriteDelay)
	if attempt.Outcome == Committed {
		buffer = binary.AppendVarint(buffer, int64(attempt.Index-s.attemptIndex))
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, attempt.Term), attempt.Value)
		s.attemptIndex = attempt.Index
	}
	s.endRecord(buffer)
}

func (c *codec) readAttempt(d *decoder, tag byte) Attempt {
	flags := tag >> kindBits
	attempt := Attempt{Outcome: Outcome(flags &^ (unappliedFlag | sessionFlag))}
	attempt.Unapplied, attempt.HasSession = flags&unappliedFlag != 0, flags&sessionFlag != 0
	attempt.Host = int(d.readVarint())
	attempt.Start, attempt.End = c.readTime(d), c.readTime(d)
	attempt.CallDuration, attempt.WriteDelay = d.readDuration(), d.readDuration()
	if attempt.Outcome == Committed {
		c.attemptIndex += uint64(d.readVarint())
		attempt.Index, attempt.Term, attempt.Value = c.attemptIndex, d.readUvarint(), d.readUvarint()
	}
	return attempt
}

// Abandon records that the client stops retrying, with no attempt in flight. The checker assumes one attempt in flight
// for a request that is neither committed nor abandoned.
func (t Ticket) Abandon(now Time) {
	buffer := t.beginRecord(recordAbandon)
	t.stream.endRecord(t.stream.appendTime(buffer, now))
}

// beginRecord starts a record that refers to the request by its distance from the stream's latest request.
func (t Ticket) beginRecord(tag byte) []byte {
	buffer := t.stream.beginRecord()
	return binary.AppendUvarint(append(buffer, tag), t.stream.requestCount-t.ordinal)
}
