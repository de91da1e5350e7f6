package admin

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft"
)

// confirmation is the data of the page that precedes a change of all groups, or one that is probably a mistake.
type confirmation struct {
	Form        url.Values
	HostID      termraft.HostID
	IsAllGroups bool
	GroupCount  int
	// SingleVoterCount counts the groups that would be left with one voter.
	SingleVoterCount int
	// IsHostUnknown says that the change would store the address of an id that the cluster does not know.
	IsHostUnknown bool
}

// buildConfirmation returns nil if c needs none.
func (h *handler) buildConfirmation(request *http.Request, c *change) *confirmation {
	targets, _ := h.selectTargets(c) // the change itself reports a group that does not run here
	data := &confirmation{
		Form: request.Form, HostID: h.host.ID(), IsAllGroups: c.isAllGroups, GroupCount: len(targets),
		SingleVoterCount: len(c.listTargetsLeftWithOneVoter(targets)),
		IsHostUnknown:    c.action == ActionSetPeerAddress && h.checkHostKnown(request.Context(), c.host) != nil,
	}
	if !data.IsAllGroups && data.SingleVoterCount == 0 && !data.IsHostUnknown {
		return nil
	}
	return data
}

// servePageChange answers a change with a redirect to its outcome, so that a reload does not repeat it.
func (h *handler) servePageChange(writer http.ResponseWriter, request *http.Request) error {
	if err := request.ParseForm(); err != nil {
		return fmt.Errorf("%w: %w", errInvalidRequest, err)
	}
	isConfirmed := request.Form.Get("confirm") == "true"
	request.Form.Del("confirm")
	action := Action(request.Form.Get("action"))
	if c, err := parseChange(request, action, "action"); err == nil && !isConfirmed {
		if data := h.buildConfirmation(request, c); data != nil {
			return writeHTML(writer, http.StatusOK, "confirmation", data)
		}
	}
	result, err := h.runPageRequest(request, action)
	// http.Redirect would make the URL absolute, without the prefix under which the handler is mounted.
	writer.Header().Set("Location", "./?result="+h.outcomes.addOutcome(pageOutcome{Result: result, Err: err}))
	writer.WriteHeader(http.StatusSeeOther)
	return nil
}

func (h *handler) runPageRequest(request *http.Request, action Action) (*ChangeResult, error) {
	if action == ActionDrain {
		return h.runPageDrain(request)
	}
	result, err := h.runRequest(request, action, "action")
	if err != nil {
		return nil, err
	}
	return result, nil
}

// pageOutcome is the outcome of a submitted form. At most one field is set.
type pageOutcome struct {
	Result *ChangeResult
	Err    error
}

func (o *pageOutcome) getStatusCode() int {
	switch {
	case o.Err != nil:
		return getStatusCode(o.Err)
	case o.Result != nil:
		return o.Result.getStatusCode()
	}
	return http.StatusOK
}

const maxStoredOutcomes = 16

// outcomeStore keeps the latest outcomes under random tokens. A link therefore cannot make the page show other text.
type outcomeStore struct {
	mutex     sync.Mutex
	tokens    [maxStoredOutcomes]string
	outcomes  [maxStoredOutcomes]pageOutcome
	nextIndex int
}

func (s *outcomeStore) addOutcome(outcome pageOutcome) (token string) {
	token = rand.Text()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.tokens[s.nextIndex] = token
	s.outcomes[s.nextIndex] = outcome
	s.nextIndex = (s.nextIndex + 1) % maxStoredOutcomes
	return token
}

// findOutcome returns the zero value for an unknown token.
func (s *outcomeStore) findOutcome(token string) pageOutcome {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.tokens[:], token); index >= 0 {
		return s.outcomes[index]
	}
	return pageOutcome{}
}
