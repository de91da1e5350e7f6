package catalog

import (
	"maps"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// Any host of the address book may have data, but no host may connect to all of a large cluster. So an initialization
// splits the hosts into ranges, and the first host of each searches the rest of it in the same way.

// searchTimeouts is the silence, in election timeouts, after which a host's range is split again. It exceeds the longest
// interval of a survey.
const searchTimeouts = 2

// searchFanout is the number of ranges. It is below DefaultFanout, because the lowest host also has its callers.
const searchFanout = 8

type searchRequest struct {
	ID    uint64               `json:"id"`
	Hosts catalogstate.HostSet `json:"hosts,omitempty"`
}

type searchAnswer struct {
	ID         uint64 `json:"id"`
	IsComplete bool   `json:"complete,omitempty"`
	// Found lists initialized hosts, and Unlisted those for which the sender has no address.
	Found    []wire.HostID        `json:"found,omitempty"`
	Unlisted catalogstate.HostSet `json:"unlisted,omitempty"`
}

type receivedSearch struct {
	searchAnswer
	receivedAt time.Duration
}

// dataSearch looks for initialized hosts. The zero value has not started.
type dataSearch struct {
	hasStarted      bool
	ranges          []*searchRange
	found, unlisted []wire.HostID
	// requestedAt is when another host has last asked for the search.
	requestedAt time.Duration
}

// searchRange is the part of a search that hosts[0] is asked for.
type searchRange struct {
	id     uint64
	hosts  []wire.HostID
	survey survey
}

// searchAddressBook advances s over the hosts that are no contacts, and reports whether it has ended.
func (a *Agent) searchAddressBook(s *dataSearch) (isComplete bool) {
	if !s.hasStarted {
		contacts := a.registry.ListContacts()
		a.addSearchRanges(s, slices.DeleteFunc(a.listKnownHosts(), func(host wire.HostID) bool { return slices.Contains(contacts, host) }))
	}
	return a.advanceSearch(s)
}

func (a *Agent) addSearchRanges(s *dataSearch, hosts []wire.HostID) {
	s.hasStarted = true
	var listed []wire.HostID
	for _, host := range hosts {
		if a.hasAddress(host) {
			listed = append(listed, host)
		} else {
			s.unlisted = append(s.unlisted, host)
		}
	}
	for part := range slices.Chunk(listed, 1+len(listed)/searchFanout) {
		s.ranges = append(s.ranges, &searchRange{id: a.surveys.allocateID(), hosts: part})
	}
}

// advanceSearch reports whether s has found a host, or each one has answered or is unreachable or silent.
func (a *Agent) advanceSearch(s *dataSearch) (isComplete bool) {
	pending := s.ranges
	for s.ranges = nil; len(pending) > 0; pending = pending[1:] {
		r := pending[0]
		c, rest := a.getContact(r.hosts[0]), r.hosts[1:]
		a.advanceSurvey(&r.survey, r.hosts[:1], surveyRequest{
			Search: &searchRequest{ID: r.id, Hosts: catalogstate.NewHostSet(slices.Clone(rest))},
		})
		answer := c.searches[r.id]
		heardAt := max(r.survey.startedAt, answer.receivedAt)
		switch {
		case r.survey.isAnsweredBy(c) && c.incarnation != 0:
			s.found, rest = append(s.found, r.hosts[0]), nil
		case answer.IsComplete:
			s.found, rest = append(s.found, answer.Found...), answer.Unlisted.ListHosts()
		case c.unreachableAt < heardAt && !a.hasWaitedSince(heardAt, searchTimeouts):
			s.ranges = append(s.ranges, r)
			continue
		}
		delete(c.searches, r.id)
		count := len(s.ranges)
		a.addSearchRanges(s, rest)
		pending, s.ranges = append(pending, s.ranges[count:]...), s.ranges[:count]
	}
	s.found = catalogstate.SortHosts(s.found)
	return len(s.ranges) == 0 || len(s.found) > 0
}

// answerSearch advances the search for request, which may be nil. The asker repeats it until it is complete.
func (a *Agent) answerSearch(request *searchRequest) *searchAnswer {
	if request == nil || a.isInitialized() {
		return nil
	}
	if a.surveys.delegated == nil {
		a.surveys.delegated = map[uint64]*dataSearch{}
	}
	maps.DeleteFunc(a.surveys.delegated, func(_ uint64, s *dataSearch) bool {
		return a.now-s.requestedAt > runningHostTimeout.ToDuration(a.config.ElectionTimeout)
	})
	s := a.surveys.delegated[request.ID]
	if s == nil {
		s = &dataSearch{}
		a.surveys.delegated[request.ID] = s
		a.addSearchRanges(s, request.Hosts.ListHosts())
	}
	s.requestedAt = a.now
	isComplete := a.advanceSearch(s)
	return &searchAnswer{ID: request.ID, IsComplete: isComplete, Found: s.found, Unlisted: catalogstate.NewHostSet(s.unlisted)}
}

func (a *Agent) storeSearchAnswer(c *contact, answer *searchAnswer) {
	if answer != nil && !c.searches[answer.ID].IsComplete {
		if c.searches == nil {
			c.searches = map[uint64]receivedSearch{}
		}
		c.searches[answer.ID] = receivedSearch{*answer, a.now}
	}
}
