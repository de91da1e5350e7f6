package scheduler

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/input"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

const (
	// DefaultCapacity is the capacity of a worker that registers over HTTP without one.
	DefaultCapacity = 8
	// MaxSpecBytes is the largest spec that fits in MaxCommandBytes with any task ID and lease clock.
	MaxSpecBytes     = MaxCommandBytes - MaxIDBytes - 3 - maxLeaseClockBytes
	maxJSONBodyBytes = 4096
)

// NewHTTPHandler returns the HTTP/JSON API, whose paths start with /v1/. It refuses a verified client certificate
// that lacks certs.RoleWorker in the host's cluster. If the host runs without TLS, it accepts callers without one: wrap it
// in an access.Policy. A certificate that names a worker can act only as that worker.
func (s *Service) NewHTTPHandler() http.Handler {
	mux, clusterID := http.NewServeMux(), s.host.Info().ClusterID
	for pattern, handle := range map[string]func(*httpCall) error{
		"GET /v1/groups/{group}":                         (*httpCall).getGroup,
		"PUT /v1/groups/{group}/workers/{worker}":        (*httpCall).registerWorker,
		"POST /v1/groups/{group}/workers/{worker}/renew": (*httpCall).renewLease,
		"GET /v1/groups/{group}/workers/{worker}":        (*httpCall).getWorker,
		"PUT /v1/groups/{group}/tasks/{task}":            (*httpCall).submitTask,
		"POST /v1/groups/{group}/tasks/{task}/finish":    (*httpCall).finishTask,
		"POST /v1/groups/{group}/tasks/{task}/fail":      (*httpCall).failTask,
		"DELETE /v1/groups/{group}/tasks/{task}":         (*httpCall).cancelTask,
		"DELETE /v1/groups/{group}/workers/{worker}":     (*httpCall).deregisterWorker,
		"GET /v1/groups/{group}/tasks":                   (*httpCall).listTasks,
		"GET /v1/groups/{group}/workers":                 (*httpCall).listWorkers,
		"GET /v1/groups/{group}/tasks/{task}":            (*httpCall).getTask,
		"GET /v1/groups/{group}/tasks/{task}/spec":       (*httpCall).getSpec,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			writer.Header().Set("X-Content-Type-Options", "nosniff")
			writer.Header().Set("Cache-Control", "no-store")
			call := &httpCall{writer: writer, request: request, isUpgradeFinalized: s.host.IsUpgradeFinalized()}
			if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
				call.callerID = certs.FindWorkerID(request.TLS.VerifiedChains[0][0], clusterID)
			}
			err := call.parsePath(s)
			if err == nil {
				err = handle(call)
			}
			if errors.Is(err, termraft.ErrRemoved) {
				err = cmp.Or(s.checkGroupExists(request.Context(), call.shard.Group.ID()), err)
			}
			if err != nil {
				call.writeError(err)
			}
		})
	}
	return listen.CloseExcessConnections(access.ProtectWith(s.getAccessPolicy().CheckCertificate, mux))
}

// httpCall is one HTTP request with its parsed path.
type httpCall struct {
	writer       http.ResponseWriter
	request      *http.Request
	query        url.Values
	shard        *Shard
	worker, task string
	callerID     string // the worker that the client's certificate names, if any
	outcome      string // empty until a command has been proposed

	isUpgradeFinalized bool
}

func (c *httpCall) parsePath(service *Service) error {
	groupText := c.request.PathValue("group")
	group, err := strconv.ParseUint(groupText, 10, 64)
	if err != nil {
		return fmt.Errorf("%w: group is %q, expected a positive integer", ErrInvalidRequest, groupText)
	}
	if c.shard, err = service.findShard(c.request.Context(), termraft.GroupID(group)); err != nil {
		return err
	}
	if c.query, err = input.ParseQuery(c.request.URL.RawQuery); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	if c.worker, c.task = c.request.PathValue("worker"), c.request.PathValue("task"); c.worker != "" {
		return c.checkWorker(c.worker)
	} else if c.task != "" {
		return validateID("task", c.task)
	}
	return nil
}

func (c *httpCall) checkWorker(worker string) error {
	return cmp.Or(validateID("worker", worker), authorizeWorker(c.callerID, worker))
}

func (c *httpCall) registerWorker() error {
	body := struct {
		Capacity     uint16 `json:"capacity"`
		RenewalIndex uint64 `json:"renewal_index"`
	}{Capacity: DefaultCapacity}
	if err := decodeBody(c, &body); err != nil {
		return err
	}
	prefix, err := c.encodeLeaseClock()
	if err != nil {
		return err
	}
	return c.proposeCommand(AppendUpdateWorker(prefix, c.worker, body.Capacity, body.RenewalIndex))
}

func (c *httpCall) renewLease() error { return c.proposeCommand(AppendRenewLease(nil, c.worker, nil)) }

func (c *httpCall) submitTask() error {
	spec, err := c.readBody(MaxSpecBytes)
	if err != nil {
		return err
	}
	if limitText := c.query.Get("attempt_limit"); limitText != "" {
		return c.submitLimitedTask(limitText, spec)
	}
	prefix, err := c.encodeLeaseClock()
	if err != nil {
		return err
	}
	return c.proposeCommand(AppendSubmitTask(prefix, c.task, spec))
}

// readWorker returns the worker that the request's body names.
func (c *httpCall) readWorker() (string, error) {
	var body struct {
		Worker string `json:"worker"`
	}
	if err := decodeBody(c, &body); err != nil {
		return "", err
	}
	return body.Worker, c.checkWorker(body.Worker)
}

func (c *httpCall) finishTask() error {
	worker, err := c.readWorker()
	if err != nil {
		return err
	}
	prefix, err := c.encodeLeaseClock()
	if err != nil {
		return err
	}
	attempt, isEnforced, err := c.parsePrecondition("attempt")
	if err != nil {
		return err
	}
	if !isEnforced {
		attempt = 0
	}
	return c.proposeCommand(AppendFinishAttempt(prefix, c.task, worker, attempt))
}

func (c *httpCall) proposeCommand(command []byte) error {
	group := c.shard.Group.WithOptions(termraft.CallOptions{Priority: getCommandPriority(command)})
	result, err := group.Propose(c.request.Context(), command)
	c.outcome = outcomeNames[result.Outcome]
	if err != nil {
		return err
	}
	code, err := getCode(&result)
	if err != nil {
		return err
	}
	if err := code.Err(); err != nil {
		return err
	}
	writeJSON(c.writer, http.StatusOK, struct {
		Outcome    string  `json:"outcome"`
		Index      uint64  `json:"index"`
		Term       uint64  `json:"term"`
		LeaseClock *uint64 `json:"lease_clock,omitempty"`
	}{c.outcome, result.Index, result.Term, c.getLeaseClock()})
	return nil
}

var outcomeNames = map[termraft.Outcome]string{
	termraft.Committed: "committed", termraft.NotLeader: "not_leader", termraft.Unknown: "unknown",
}

func (c *httpCall) getGroup() error {
	if err := c.shard.Group.ReadBarrier(c.request.Context()); err != nil {
		return err
	}
	status, summary := c.shard.Group.Status(), c.shard.State.GetSummary()
	c.shard.keepClockRunning()
	writeJSON(c.writer, http.StatusOK, struct {
		Leader termraft.HostID `json:"leader"`
		Term   uint64          `json:"term"`
		Summary
	}{status.Leader, status.Term, summary})
	return nil
}

func (c *httpCall) getWorker() error {
	if err := c.shard.Group.ReadBarrier(c.request.Context()); err != nil {
		return err
	}
	worker, found := c.shard.State.GetWorker(c.worker)
	if !found {
		return ErrWorkerNotFound
	}
	writeJSON(c.writer, http.StatusOK, struct {
		Worker
		LeaseClock *uint64 `json:"lease_clock,omitempty"`
	}{worker, c.getLeaseClock()})
	return nil
}

func (c *httpCall) readTask() (Task, error) {
	if err := c.shard.Group.ReadBarrier(c.request.Context()); err != nil {
		return Task{}, err
	}
	task, found := c.shard.State.findTask(c.task)
	if !found {
		return Task{}, ErrTaskNotFound
	}
	return task, nil
}

func (c *httpCall) getTask() error {
	task, err := c.readTask()
	if err != nil {
		return err
	}
	writeJSON(c.writer, http.StatusOK, struct {
		ID         string  `json:"id"`
		State      string  `json:"state"`
		Worker     string  `json:"worker,omitempty"`
		SpecBytes  int     `json:"spec_bytes"`
		Attempt    uint64  `json:"attempt"`
		LeaseClock *uint64 `json:"lease_clock,omitempty"`
	}{task.ID, task.State.String(), task.Worker, len(task.Spec), task.Attempt, c.getLeaseClock()})
	return nil
}

func (c *httpCall) getSpec() error {
	task, err := c.readTask()
	if err != nil {
		return err
	}
	if task.State.hasEnded() { // an empty body would be a valid spec
		return ErrTaskEnded
	}
	if !mayReadSpec(c.callerID, &task) {
		return ErrTaskNotAssigned
	}
	c.writer.Header().Set("Content-Type", "application/octet-stream")
	_, _ = c.writer.Write(task.Spec) // An error means that the client disconnected.
	return nil
}

func (c *httpCall) readBody(limitBytes int64) ([]byte, error) {
	tooLarge := fmt.Errorf("%w: the request body exceeds %d bytes", termraft.ErrTooLarge, limitBytes)
	if c.request.ContentLength > limitBytes {
		return nil, tooLarge
	}
	body, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, limitBytes))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge
	} else if err != nil {
		return nil, fmt.Errorf("%w: read the request body: %w", ErrInvalidRequest, err)
	}
	return body, nil
}

// decodeBody leaves target unchanged if the body is empty.
func decodeBody[T any](c *httpCall, target *T) error {
	body, err := c.readBody(maxJSONBodyBytes)
	if body = bytes.TrimPrefix(body, []byte("\uFEFF")); err != nil || len(body) == 0 {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return fmt.Errorf("%w: request body: %w", ErrInvalidRequest, err)
	}
	if rest := bytes.TrimSpace(body[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("%w: request body: %q follows the JSON value", ErrInvalidRequest, rest)
	}
	return nil
}

func (c *httpCall) writeError(err error) {
	kind := errorKinds[findErrorKind(err)]
	if kind.httpStatus == http.StatusTooManyRequests || kind.httpStatus == http.StatusServiceUnavailable {
		c.writer.Header().Set("Retry-After", "1")
	}
	writeJSON(c.writer, kind.httpStatus, struct {
		Error      string  `json:"error"`
		Message    string  `json:"message"`
		Outcome    string  `json:"outcome,omitempty"`
		LeaseClock *uint64 `json:"lease_clock,omitempty"`
	}{kind.name, err.Error(), c.outcome, c.getLeaseClock()})
}

func writeJSON[T any](writer http.ResponseWriter, status int, value T) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // An error means that the client disconnected.
}
