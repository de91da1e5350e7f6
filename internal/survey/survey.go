// Package survey lets a host ask others for a report of their state. It uses the peer connections and no group, so it
// works without any majority.
package survey

import (
	"context"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A message is one of these kinds, an id of 8 bytes, and for kindReport the report. No JSON message of the catalog's
// agents, which use the same wire message, starts with one of these bytes.
const (
	kindRequest byte = iota + 1
	// kindAcknowledgement proves at once that a host runs. Its report takes time, and may wait behind snapshots.
	kindAcknowledgement
	kindReport

	headerBytes = 9
)

// maxControlLaneBytes is the largest report that does not open a connection of the bulk lane.
const maxControlLaneBytes = 16 << 10

// Config configures a Service.
type Config struct {
	Host wire.HostID
	// Timeout is the time that a host has to acknowledge a request. It has twice as long to report.
	Timeout time.Duration
	// Send must not block. The message may be lost.
	Send func(peer wire.HostID, lane wire.Lane, message []byte)
	// BuildReport may block. Its calls do not overlap.
	BuildReport func() []byte
}

// Answer is what one host has answered. Report is nil if it has not arrived in time.
type Answer struct {
	IsAcknowledged bool
	Report         []byte
}

// Service asks and answers for one host. Any goroutine may use it.
type Service struct {
	config Config

	mutex sync.Mutex
	// lastID starts at a random value, so that no answer to an earlier run of the host counts.
	lastID  uint64
	queries map[uint64]*query
	// requests holds the latest id of each host that waits for the next report.
	requests    map[wire.HostID]uint64
	isReporting bool
}

type query struct {
	answers                          map[wire.HostID]Answer
	acknowledgedCount, reportedCount int
	wake                             chan struct{}
}

// NewService returns a service that has no goroutine until it is asked.
func NewService(config Config) *Service {
	return &Service{
		config: config, lastID: rand.Uint64() >> 1, queries: map[uint64]*query{}, requests: map[wire.HostID]uint64{},
	}
}

// AskHosts returns an Answer for each of hosts, which may include this one. It returns early if ctx is done.
func (s *Service) AskHosts(ctx context.Context, hosts []wire.HostID) map[wire.HostID]Answer {
	q := &query{answers: make(map[wire.HostID]Answer, len(hosts)), wake: make(chan struct{}, 1)}
	for _, host := range hosts {
		q.answers[host] = Answer{}
	}
	s.mutex.Lock()
	s.lastID++
	id := s.lastID
	s.queries[id] = q
	s.mutex.Unlock()
	s.runQuery(ctx, id, q)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.queries, id)
	return q.answers
}

// attemptCount is the number of times that a request is sent within Config.Timeout.
const attemptCount = 4

func (s *Service) runQuery(ctx context.Context, id uint64, q *query) {
	ticker := time.NewTicker(s.config.Timeout / attemptCount)
	defer ticker.Stop()
	s.sendRequests(id, q)
	for tickCount := 0; tickCount < 2*attemptCount && !s.isComplete(q, tickCount >= attemptCount); {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return
		case <-ticker.C:
			if tickCount++; tickCount < attemptCount {
				s.sendRequests(id, q)
			}
		}
	}
}

func (s *Service) isComplete(q *query, hasTimedOut bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return q.reportedCount == len(q.answers) || hasTimedOut && q.reportedCount == q.acknowledgedCount
}

func (s *Service) sendRequests(id uint64, q *query) {
	s.mutex.Lock()
	answers := maps.Clone(q.answers)
	s.mutex.Unlock()
	for host, answer := range answers {
		if !answer.IsAcknowledged {
			s.sendMessage(host, kindRequest, id, nil)
		}
	}
}

func (s *Service) sendMessage(peer wire.HostID, kind byte, id uint64, report []byte) {
	message := append(binary.LittleEndian.AppendUint64([]byte{kind}, id), report...)
	switch {
	case peer == s.config.Host:
		s.HandleMessage(peer, message)
	case len(report) > maxControlLaneBytes:
		s.config.Send(peer, wire.LaneBulk, message)
	default:
		s.config.Send(peer, wire.LaneControl, message)
	}
}

// HandleMessage reports whether message belongs to the service, which then keeps it. It never blocks.
func (s *Service) HandleMessage(peer wire.HostID, message []byte) bool {
	if len(message) < headerBytes || message[0] < kindRequest || message[0] > kindReport {
		return false
	}
	switch id := binary.LittleEndian.Uint64(message[1:]); message[0] {
	case kindRequest:
		s.sendMessage(peer, kindAcknowledgement, id, nil)
		s.queueRequest(peer, id)
	case kindAcknowledgement:
		s.recordAnswer(peer, id, nil)
	default:
		s.recordAnswer(peer, id, message[headerBytes:])
	}
	return true
}

// recordAnswer serves the query with id and all earlier ones, because a host answers only the latest request.
func (s *Service) recordAnswer(peer wire.HostID, id uint64, report []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for queryID, q := range s.queries {
		previous, wasAsked := q.answers[peer]
		if !wasAsked || previous.Report != nil || id < queryID || id > s.lastID {
			continue
		}
		if !previous.IsAcknowledged {
			q.acknowledgedCount++
		}
		q.answers[peer] = Answer{IsAcknowledged: true, Report: report}
		if report != nil {
			q.reportedCount++
			select {
			case q.wake <- struct{}{}:
			default:
			}
		}
	}
}

func (s *Service) queueRequest(peer wire.HostID, id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.requests[peer] = max(s.requests[peer], id)
	if !s.isReporting {
		s.isReporting = true
		go s.answerRequests()
	}
}

// answerRequests builds one report for all waiting hosts, until none waits.
func (s *Service) answerRequests() {
	for requests := s.takeRequests(); len(requests) > 0; requests = s.takeRequests() {
		report := s.config.BuildReport()
		for peer, id := range requests {
			s.sendMessage(peer, kindReport, id, report)
		}
	}
}

func (s *Service) takeRequests() map[wire.HostID]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	requests := s.requests
	s.requests = map[wire.HostID]uint64{}
	s.isReporting = len(requests) > 0
	return requests
}
