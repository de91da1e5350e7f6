package remote

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
)

// HTTPAddressKey is to [Server.ServeHTTPClients] what [AddressKey] is to Serve. Other hosts redirect requests to that address.
const HTTPAddressKey = "remote_http_address"

// httpErrorKinds is searched in order. Any other error is "unavailable", with the status 503.
var httpErrorKinds = [...]struct {
	cause  error
	name   string
	status int
}{
	{ErrApplication, "application", http.StatusUnprocessableEntity},
	{termraft.ErrListingFailed, "application", http.StatusUnprocessableEntity},
	{ErrInvalidRequest, "invalid_request", http.StatusBadRequest},
	{termraft.ErrInvalidSession, "invalid_request", http.StatusBadRequest},
	{termraft.ErrNotWatchable, "not_watchable", http.StatusBadRequest},
	{access.ErrForbidden, "forbidden", http.StatusForbidden},
	{ErrGroupNotFound, "group_not_found", http.StatusNotFound},
	{termraft.ErrClientEvicted, "session_evicted", http.StatusConflict},
	{termraft.ErrSequenceExpired, "sequence_expired", http.StatusConflict},
	{termraft.ErrSequenceReused, "sequence_reused", http.StatusConflict},
	{termraft.ErrValueUnavailable, "value_unavailable", http.StatusGone},
	{termraft.ErrTooLarge, "too_large", http.StatusRequestEntityTooLarge},
	{termraft.ErrOverloaded, "overloaded", http.StatusTooManyRequests},
}

var outcomeNames = map[termraft.Outcome]string{termraft.Committed: "committed", termraft.NotLeader: "not_applied", termraft.Unknown: "unknown"}

func (c *httpCall) writeError(err error) {
	name, status := "unavailable", http.StatusServiceUnavailable
	for _, kind := range httpErrorKinds {
		if errors.Is(err, kind.cause) {
			name, status = kind.name, kind.status
			break
		}
	}
	writeJSON(c.writer, status, map[string]string{"error": name, "message": err.Error(), "outcome": outcomeNames[c.outcome]})
}

// redirectToReplica does not forward the request, because the other host would then see this one as its caller.
func (c *httpCall) redirectToReplica() error {
	s := c.server
	fetchCount := s.groupLocations.fetchCount.Load()
	encoded, err := s.locateGroup(c.groupID, true)
	if errors.Is(err, ErrGroupNotFound) { // the client does not retry that, so it must not be older than the request
		encoded, err = s.groupLocations.confirmError(c.request.Context(), c.groupID, fetchCount)
	}
	if err != nil {
		return err
	}
	var voters []termraft.HostID
	for len(encoded) > 0 {
		var voter uint64
		if encoded, err = decodeNumbers(encoded, &voter); err != nil {
			return err
		} else if termraft.HostID(voter) == s.host.ID() {
			return fmt.Errorf("host %d is a voter of group %d, but does not serve it", voter, c.groupID)
		}
		voters = append(voters, termraft.HostID(voter))
	}
	err = errors.New("it has no voter")
	for _, index := range rand.Perm(len(voters)) {
		var address []byte
		if address, err = s.httpAddresses.getAnswer(voters[index], true); err == nil {
			target := url.URL{Scheme: "http", Host: string(address), Path: c.request.URL.Path, RawQuery: c.request.URL.RawQuery}
			if c.request.TLS != nil {
				target.Scheme = "https"
			}
			http.Redirect(c.writer, c.request, target.String(), http.StatusTemporaryRedirect)
			return nil
		}
	}
	return fmt.Errorf("group %d is on the hosts %v, but cannot be redirected to: %w", c.groupID, voters, err)
}

func (s *Server) fetchHTTPAddress(ctx context.Context, id termraft.HostID) ([]byte, error) {
	return s.fetchPublishedAddress(ctx, id, HTTPAddressKey)
}
