package admin

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// serveEntries reveals a group's data, so it needs an operator although it changes nothing.
func (h *handler) serveEntries(writer http.ResponseWriter, request *http.Request) error {
	p := parseParameters(request, "group", "first", "last")
	group := p.getRequiredGroup()
	firstIndex := p.getPositiveUint("first", "a positive index")
	lastIndex := p.getUint("last", firstIndex)
	if lastIndex < firstIndex {
		p.rejectValue("last", "an index that is not below parameter first")
	}
	if p.err != nil {
		return p.err
	}
	entries, err := h.host.ReadStoredEntries(group, firstIndex, lastIndex)
	h.logChange(request, "entries", err)
	if err != nil {
		return fmt.Errorf("%w: %w", errNotFound, err)
	}
	writeJSON(writer, http.StatusOK, entries)
	return nil
}

// serveGroupRestore takes its parameters from the query, because the body is the backup.
func (h *handler) serveGroupRestore(writer http.ResponseWriter, request *http.Request) error {
	withoutBody := request.Clone(request.Context())
	withoutBody.Body = http.NoBody
	withoutBody.ContentLength = 0
	p := parseParameters(withoutBody, "group", "voters", "last_index", "used_term", "trust_clock", "allow_other_cluster",
		"allow_large_term", "skip_hosts", "timeout")
	id := p.getRequiredGroup()
	options := termraft.GroupRestoreOptions{LastIndex: p.getUint("last_index", 0), UsedTerm: p.getUint("used_term", 0)}
	options.TrustClock, options.AllowLargeTerm = p.getBool("trust_clock"), p.getBool("allow_large_term")
	options.AllowOtherCluster = p.getBool("allow_other_cluster")
	options.Voters, options.SkippedHosts = p.getOptionalHosts("voters"), p.getOptionalHosts("skip_hosts")
	timeout := p.getTimeout(time.Hour)
	if p.err != nil {
		return p.err
	}
	// If the server does not support this, its own read timeout stays. The margin lets the context end first.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout).Add(time.Second))
	ctx, cancel := context.WithTimeout(request.Context(), timeout)
	defer cancel()
	group, err := h.host.RestoreGroup(ctx, id, request.Body, options)
	h.logChange(withoutBody, "restore-group", err)
	if err != nil {
		return classifyClusterError(err)
	}
	writeJSON(writer, http.StatusOK, group)
	return nil
}
