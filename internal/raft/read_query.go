package raft

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A read in term T needs two facts from after its arrival, in either order: the index of the leader of T, and a majority
// of that leader's voters that is still in T. So the reading host, whether it leads or not, asks the leader and the nearest
// other voters of a majority at once, and is done after one round trip. The remaining voters are asked if they get a query
// anyway, or if those answers are late. One query for each host carries the reads of all groups, and changes no state there.
//
// A read that a voter refuses, or that is repeated, takes the leader's round in read.go. See spec/query.pml and
// journal/read-queries.md.

// maxReadsPerQuery bounds the size of a message.
const maxReadsPerQuery = 1024

// maxQueriedVoters is the number of bits in queriedRead.askedVoters.
const maxQueriedVoters = 64

// readQuerier holds the queries of a host until their reads are confirmed.
type readQuerier struct {
	open  *readQuery // nil unless a read has been added since the last SealReadQuery
	sent  map[uint64]*readQuery
	spare []*readQuery
	// unextended lists the numbers of the queries that have not reached their extendAt, oldest first. Some are finished.
	unextended fifo.Queue[uint64]
	// sentCount counts the query numbers so far, and readCount the unconfirmed reads in open and sent.
	sentCount uint64
	readCount int
	results   []byte // scratch space
}

type readQuery struct {
	// extendAt is the time from which the unconfirmed reads are sent to their remaining voters.
	sentAt, extendAt time.Duration
	// A query has two consecutive numbers: an even one for its first recipients, and an odd one for its extension.
	// number is the latest that is in use.
	number           uint64
	reads            []queriedRead
	recipients       []queryRecipient
	unconfirmedCount int
}

type queryRecipient struct {
	link   *Link // nil once it has answered
	number uint64
	checks []byte
	// readIndexes holds the index in readQuery.reads of each check.
	readIndexes []int32
}

// queryCandidate is a voter that a read has not asked yet.
type queryCandidate struct {
	link       *Link
	voterIndex int
}

type queriedRead struct {
	replica    *Replica // nil once the read is confirmed
	membership *wire.Membership
	// The Index of ConfirmedRead is zero until the leader has answered.
	ConfirmedRead
	// missingCount is the number of voters that the majority still lacks.
	missingCount int
	// askedVoters has a bit for each index of membership.Voters that is this replica or has a check.
	askedVoters uint64
	hasFallback bool
}

// QueryRead is RequestRead in one round trip, where the state of the group allows that.
func (r *Replica) QueryRead(id wire.AttemptID) {
	e := r.environment
	if !r.canQueryRead() {
		r.RequestRead(id)
		return
	}
	x := &e.querier
	if x.open == nil {
		x.open = takeSpare(&x.spare)
		x.sentCount += 2
		x.open.number = (uint64(e.Boot) + x.sentCount) &^ 1
	}
	q := x.open
	q.reads = append(q.reads, queriedRead{
		replica: r, membership: r.membership, ConfirmedRead: ConfirmedRead{ID: id, Term: r.state.Term},
		missingCount: len(r.membership.Voters)/2 + 1,
	})
	read := &q.reads[len(q.reads)-1]
	if r.leadership != nil {
		read.Index = r.getReadIndex()
	}
	for i, voter := range r.membership.Voters {
		if voter == r.getSelf() {
			read.missingCount--
			read.askedVoters |= 1 << i
		}
	}
	q.askVoters(len(q.reads)-1, read.missingCount)
	x.readCount++
	r.AwaitLeader()
	if len(q.reads) == maxReadsPerQuery {
		e.SealReadQuery()
	}
}

func (r *Replica) canQueryRead() bool {
	e, m := r.environment, r.membership
	if !e.IsProtocol6Finalized || e.querier.readCount >= e.Limits.QueriedReadCount || len(m.Voters) < 2 || !r.hasSettledMembership() {
		return false
	}
	if len(m.Voters) > maxQueriedVoters || r.leadership == nil && (r.isLeaderSuspected() || findHost(m.Voters, r.following.leaderHost) < 0) {
		return false
	}
	answeringCount := 0
	for _, voter := range m.Voters {
		if voter == r.getSelf() || r.findAnsweringLink(voter.Host) != nil {
			answeringCount++
		}
	}
	return answeringCount > len(m.Voters)/2
}

// hasSettledMembership reports whether an entry of the current term and the latest membership have committed, and no
// change of voters is in progress.
func (r *Replica) hasSettledMembership() bool {
	m := r.membership
	return m.Position.Index <= r.commit && !m.IsJoint() && !m.Destroyed && r.GetCommitTerm() == r.state.Term
}

// findAnsweringLink returns the link to the member on host, or nil if that is this host, is down or is suspected.
func (r *Replica) findAnsweringLink(host wire.HostID) *Link {
	for _, link := range r.links {
		if link.Host == host && link.isAnswering() {
			return link
		}
	}
	return nil
}

// getReadIndex returns the last entry that may have a result. The replica must have committed an entry as the leader.
func (r *Replica) getReadIndex() uint64 { return max(r.commit, r.leadership.reads.exposed) }

// askVoters adds checks of the read at readIndex for up to count further voters: the leader first, and then the nearest. It
// also asks those that get the query anyway, which costs no frame, and lets the fastest ones confirm the read.
func (q *readQuery) askVoters(readIndex, count int) {
	read := &q.reads[readIndex]
	r := read.replica
	candidates := make([]queryCandidate, 0, 8)
	for i, voter := range read.membership.Voters {
		if link := r.findAnsweringLink(voter.Host); link != nil && read.askedVoters&(1<<i) == 0 {
			candidates = append(candidates, queryCandidate{link: link, voterIndex: i})
		}
	}
	slices.SortStableFunc(candidates, func(a, b queryCandidate) int { return cmp.Compare(r.rankVoter(a.link), r.rankVoter(b.link)) })
	for rank, c := range candidates {
		if rank >= count && q.findRecipient(c.link, q.number) < 0 {
			continue
		}
		read.askedVoters |= 1 << c.voterIndex
		q.addCheck(c.link, readIndex, wire.TermCheck{
			Group: r.group, Term: read.Term, MembershipIndex: read.membership.Position.Index,
			Voter: uint64(read.membership.Voters[c.voterIndex].Replica) ^ r.lineage,
		})
	}
}

// rankVoter returns a value that is lower for a voter that is asked earlier.
func (r *Replica) rankVoter(link *Link) time.Duration {
	if link == r.following.leader {
		return -1
	}
	return link.RoundTrip
}

func (q *readQuery) addCheck(link *Link, readIndex int, check wire.TermCheck) {
	i := q.findRecipient(link, q.number)
	if i < 0 {
		i = len(q.recipients)
		q.recipients = slices.Grow(q.recipients, 1)[:i+1] // reuses the buffers of an earlier query
		reused := &q.recipients[i]
		*reused = queryRecipient{link: link, number: q.number, checks: reused.checks[:0], readIndexes: reused.readIndexes[:0]}
	}
	recipient := &q.recipients[i]
	recipient.checks = check.AppendTo(recipient.checks)
	recipient.readIndexes = append(recipient.readIndexes, int32(readIndex))
}

func (q *readQuery) findRecipient(link *Link, number uint64) int {
	return slices.IndexFunc(q.recipients, func(recipient queryRecipient) bool {
		return recipient.link == link && recipient.number == number
	})
}

// SealReadQuery sends the checks of the reads since the previous call, and extends the queries whose answers are late.
func (e *Environment) SealReadQuery() {
	x := &e.querier
	for ; x.unextended.GetLength() > 0; x.unextended.Drop(1) {
		if q := x.sent[x.unextended.GetItems()[0]]; q != nil && q.extendAt > e.Now {
			break
		} else if q != nil {
			e.extendQuery(q)
		}
	}
	q := x.open
	if q == nil {
		return
	}
	if x.sent == nil {
		x.sent = map[uint64]*readQuery{}
	}
	x.sent[q.number], x.open = q, nil
	x.unextended.Push(q.number)
	q.sentAt, q.unconfirmedCount = e.Now, len(q.reads)
	q.extendAt = e.Now + e.sendChecks(q) + e.ReadQueryTimeout
}

// sendChecks sends the checks that have the current number of q, and returns the longest round trip to their recipients.
func (e *Environment) sendChecks(q *readQuery) (roundTrip time.Duration) {
	for _, recipient := range q.recipients {
		if recipient.number == q.number {
			Send(e, recipient.link, wire.LaneData, &wire.Envelope{}, wire.ReadQuery{Number: q.number, Checks: recipient.checks})
			roundTrip = max(roundTrip, recipient.link.RoundTrip)
		}
	}
	return roundTrip
}

// GetReadQueryDeadline returns the time at which SealReadQuery must extend a query, or Never.
func (e *Environment) GetReadQueryDeadline() time.Duration {
	x := &e.querier
	for _, number := range x.unextended.GetItems() {
		if q := x.sent[number]; q != nil {
			return q.extendAt
		}
	}
	return Never
}

// extendQuery asks the remaining voters of each read that lacks more than the leader's answer.
func (e *Environment) extendQuery(q *readQuery) {
	q.number++
	for i := range q.reads {
		if read := &q.reads[i]; read.replica != nil && (read.missingCount > 1 || read.Index != 0) {
			q.askVoters(i, len(read.membership.Voters))
		}
	}
	e.sendChecks(q)
}

// HandleReadQuery answers m. findReplica returns the running replica of a group, or nil. It reports false if m is malformed.
func (e *Environment) HandleReadQuery(from *Link, m wire.ReadQuery, findReplica func(wire.GroupID) *Replica) bool {
	results := e.querier.results[:0]
	for d := wire.NewDecoder(m.Checks); d.Len() > 0; {
		check := wire.DecodeTermCheck(&d)
		if d.Err() != nil {
			return false
		}
		var result wire.TermResult
		if r := findReplica(check.Group); r != nil {
			result = r.checkTerm(from, &check)
		}
		results = result.AppendTo(results)
	}
	Send(e, from, wire.LaneData, &wire.Envelope{}, wire.ReadAnswer{Number: m.Number, Results: results})
	from.HasReadResult = true
	e.querier.results = results
	return true
}

func (r *Replica) checkTerm(from *Link, check *wire.TermCheck) wire.TermResult {
	if check.Term != r.state.Term || check.Voter != uint64(r.state.Replica)^r.lineage || r.haltErr != nil {
		return wire.TermResult{}
	}
	l := r.leadership
	if l == nil {
		return wire.TermResult{Status: wire.TermConfirmed}
	}
	f := l.findFollower(from.Host)
	if f == nil || len(r.listTermStarts(f, r.state.Term)) > 0 || !r.hasSettledMembership() ||
		check.MembershipIndex != r.membership.Position.Index {
		return wire.TermResult{}
	}
	index, commit := r.getReadIndex(), max(r.commit, l.path.commit)
	if index > commit {
		f.awaitedCommit = max(f.awaitedCommit, index)
		from.awaitedBatchEnd = r.environment.sender.nextNumber
	}
	return wire.TermResult{Status: wire.TermLed, Commit: commit, Index: index}
}

// HandleReadAnswer counts the results in m. It reports false if m is malformed.
func (e *Environment) HandleReadAnswer(from *Link, m wire.ReadAnswer) bool {
	x := &e.querier
	q := x.sent[m.Number&^1]
	if q == nil || q.findRecipient(from, m.Number) < 0 {
		return true
	}
	recipient := &q.recipients[q.findRecipient(from, m.Number)]
	recipient.link = nil
	d := wire.NewDecoder(m.Results)
	for _, i := range recipient.readIndexes {
		result := wire.DecodeTermResult(&d)
		if d.Err() != nil {
			return false
		}
		if read := &q.reads[i]; read.replica != nil && read.countResult(from, result) {
			read.replica = nil
			q.unconfirmedCount--
			x.readCount--
		}
	}
	if q.unconfirmedCount == 0 {
		delete(x.sent, m.Number&^1)
		q.reads, q.recipients = q.reads[:0], q.recipients[:0]
		x.spare = append(x.spare, q)
	}
	return true
}

// countResult reports whether result, which comes from the host of from, ends the wait of read.
func (read *queriedRead) countResult(from *Link, result wire.TermResult) (isFinished bool) {
	r := read.replica
	if result.Status != wire.TermRefused {
		read.missingCount--
	}
	isLeaderAnswer := from == r.following.leader && r.state.Term == read.Term
	switch {
	case r.membership != read.membership || r.haltErr != nil:
		read.requestFallback()
		return true
	case result.Status == wire.TermLed:
		if isLeaderAnswer && !r.followReadCommit(result.Commit) {
			return true
		}
		read.Index = result.Index
	case result.Status == wire.TermRefused || isLeaderAnswer:
		read.requestFallback()
	}
	if read.missingCount > 0 || read.Index == 0 {
		return false
	}
	r.confirmRead(read.ConfirmedRead)
	r.requestFlush()
	return true
}

// requestFallback asks for the leader's round, once. After a change of term, the caller of QueryRead asks again itself.
func (read *queriedRead) requestFallback() {
	if r := read.replica; !read.hasFallback && r.state.Term == read.Term && r.GetLeader() != 0 {
		read.hasFallback = true
		r.RequestRead(read.ID)
		r.requestFlush()
	}
}

// ExpireReadQueries drops the queries that have waited for an election timeout, and frees unused memory.
func (e *Environment) ExpireReadQueries() {
	x := &e.querier
	isExpired := func(q *readQuery) bool { return q.sentAt < e.Now-e.ElectionTimeout }
	maps.DeleteFunc(x.sent, func(_ uint64, q *readQuery) bool {
		if isExpired(q) {
			x.readCount -= q.unconfirmedCount
		}
		return isExpired(q)
	})
	x.spare = slices.DeleteFunc(x.spare, isExpired)
	x.unextended.Shrink()
}

// CountQueriedReads returns the number of read requests that wait for the answers to a query.
func (e *Environment) CountQueriedReads() int { return e.querier.readCount }
