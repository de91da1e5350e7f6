package remote

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/internal/input"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// httpTransferTimeout bounds the upload of a request, the download of its value, and the life of an idle connection.
const httpTransferTimeout = time.Minute

// httpConnection is the context value of one HTTP connection.
type httpConnection struct {
	serverConnection
	authorize func() error // once
}

type httpConnectionKey struct{}

// ServeHTTPClients is [Server.Serve] for clients in any language: proposals, reads, and watches as server-sent events. All
// [ServerOptions] apply. A request for a group that this host lacks is redirected; see [HTTPAddressKey] and docs/http.md.
func (s *Server) ServeHTTPClients(listener net.Listener) error {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]func(*httpCall) error{
		"POST /v1/groups/{group}/sessions": (*httpCall).registerSession,
		"POST /v1/groups/{group}/propose":  (*httpCall).proposeCommand,
		"POST /v1/groups/{group}/read":     (*httpCall).runQuery,
		"GET /v1/groups/{group}/events":    (*httpCall).streamEvents,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) { s.serveHTTPCall(writer, request, handle) })
	}
	server := &http.Server{
		Handler: listen.CloseExcessConnections(access.ProtectWith(checkBrowserRequest, mux)), ConnContext: s.addHTTPConnection,
		ReadHeaderTimeout: chunkTimeout, ReadTimeout: httpTransferTimeout, IdleTimeout: httpTransferTimeout,
		ErrorLog: slog.NewLogLogger(s.options.Logger.Handler(), slog.LevelDebug),
	}
	s.mutex.Lock()
	if s.draining.Err() != nil {
		s.mutex.Unlock()
		_ = listener.Close()
		return nil
	}
	s.openSockets.Add(1)
	s.goroutines.Go(func() {
		defer s.openSockets.Done()
		<-s.draining.Done()
		_ = server.Shutdown(s.closed) // after the grace period, Close ends the rest
		_ = server.Close()
	})
	s.mutex.Unlock()
	if err := server.Serve(listen.LimitHTTP(listener, listen.TierHTTP, s.options.Logger)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("remote: serve HTTP on %s: %w", listener.Addr(), err)
	}
	return nil
}

// checkBrowserRequest refuses what a web page could send with the rights of the browser's machine or certificate.
func checkBrowserRequest(request *http.Request) error {
	hasCertificate := request.TLS != nil && len(request.TLS.VerifiedChains) > 0
	if address, err := netip.ParseAddrPort(request.RemoteAddr); err == nil && address.Addr().Unmap().IsLoopback() && !hasCertificate {
		return access.CheckRequest(request)
	}
	return access.CheckOrigin(request)
}

func (s *Server) addHTTPConnection(ctx context.Context, conn net.Conn) context.Context {
	c := &httpConnection{serverConnection: serverConnection{server: s, conn: conn, callerID: newCallerID()}}
	c.authorize = sync.OnceValue(func() (err error) {
		defer s.recoverPanic(&err)
		if err = s.options.Authorize(s.draining, conn); err == nil {
			c.caller = s.identifyCaller(conn)
			c.mayBeHost = s.mayNameHost(c.caller.Certificate)
		}
		return err
	})
	return context.WithValue(ctx, httpConnectionKey{}, c)
}

// httpCall is one HTTP request.
type httpCall struct {
	*serverConnection
	writer  http.ResponseWriter
	request *http.Request
	query   url.Values
	groupID termraft.GroupID
	outcome termraft.Outcome
}

func (s *Server) serveHTTPCall(writer http.ResponseWriter, request *http.Request, handle func(*httpCall) error) {
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	writer.Header().Set("Cache-Control", "no-store")
	connection, _ := request.Context().Value(httpConnectionKey{}).(*httpConnection)
	call := &httpCall{serverConnection: &connection.serverConnection, writer: writer, request: request, outcome: termraft.NotLeader}
	err := connection.authorize()
	if err != nil && !errors.Is(err, access.ErrForbidden) {
		err = fmt.Errorf("%w: %w", access.ErrForbidden, err)
	}
	if err == nil {
		err = call.checkDecommission()
	}
	if err == nil {
		var group uint64
		group, err = parseNumber("group", request.PathValue("group"))
		call.groupID = termraft.GroupID(group)
	}
	if err == nil {
		if call.query, err = input.ParseQuery(request.URL.RawQuery); err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
	}
	if err == nil {
		err = handle(call)
	}
	if isAbsent := errors.Is(err, ErrGroupNotFound) || errors.Is(err, termraft.ErrRemoved); isAbsent && call.outcome == termraft.NotLeader {
		err = call.redirectToReplica()
	}
	if err != nil {
		call.writeError(err)
	}
}

// parseNumber returns 0 for an empty text.
func parseNumber(name, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err != nil && text != "" {
		return 0, fmt.Errorf("%w: %s is %.40q, expected an unsigned integer", ErrInvalidRequest, name, text)
	}
	return number, nil
}

// admitRequest returns the replica for request, whose Group has the request's priority.
func (c *httpCall) admitRequest(request *wireRequest) (Replica, error) {
	request.group = c.groupID
	if err := c.server.checkRequest(&c.caller, request); err != nil {
		return Replica{}, err
	}
	replica, err := c.server.findReplica(request.group)
	if err != nil || request.opcode == opcodeWatch || request.opcode == opcodeRegisterSession {
		return replica, err
	}
	priority, err := c.server.selectPriority(&c.caller, request)
	replica.Group = replica.Group.WithOptions(termraft.CallOptions{Priority: priority, Caller: c.callerID})
	return replica, err
}

func (c *httpCall) admitBody(request *wireRequest) (_ Replica, err error) {
	request.data, err = io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, MaxRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return Replica{}, fmt.Errorf("%w: the request body exceeds %d bytes", termraft.ErrTooLarge, MaxRequestBytes)
	} else if err != nil {
		return Replica{}, fmt.Errorf("%w: read the request body: %w", ErrInvalidRequest, err)
	}
	_ = http.NewResponseController(c.writer).SetReadDeadline(time.Time{}) // it would cancel a long call
	return c.admitRequest(request)
}

func (c *httpCall) registerSession() error {
	window, err := parseNumber("window", c.query.Get("window"))
	if err != nil {
		return err
	}
	replica, err := c.admitRequest(&wireRequest{opcode: opcodeRegisterSession})
	if err != nil {
		return err
	}
	client, err := replica.Group.RegisterClient(c.request.Context(), int(min(max(window, 1), termraft.MaxClientWindow+1)))
	if err == nil {
		writeJSON(c.writer, http.StatusOK, map[string]string{"session": strconv.FormatUint(uint64(client), 10)})
	}
	return err
}

func (c *httpCall) proposeCommand() error {
	request := wireRequest{opcode: opcodeProposeIdempotent}
	if keys := c.request.Header.Values("Idempotency-Key"); len(keys) > 0 {
		key := keys[0]
		sessionText, sequenceText, _ := strings.Cut(strings.Trim(key, `"`), "-")
		session, sessionErr := strconv.ParseUint(sessionText, 10, 64)
		sequence, sequenceErr := strconv.ParseUint(sequenceText, 10, 64)
		if sessionErr != nil || sequenceErr != nil {
			return fmt.Errorf("%w: Idempotency-Key is %.60q, expected SESSION-SEQUENCE, with a session from POST /v1/groups/%d/sessions",
				ErrInvalidRequest, key, c.groupID)
		}
		request = wireRequest{opcode: opcodeProposeOnce, client: termraft.ClientID(session), sequence: sequence}
	}
	replica, err := c.admitBody(&request)
	if err != nil {
		return err
	}
	call := serverCall{opcode: request.opcode, querier: replica.Querier}
	if request.opcode == opcodeProposeOnce {
		return c.writeResult(&call, replica.Group.ProposeOnceAsync(request.client, request.sequence, request.data))
	}
	return c.writeResult(&call, replica.Group.ProposeAsync(request.data))
}

func (c *httpCall) runQuery() error {
	minIndex, indexErr := parseNumber("min_index", c.query.Get("min_index"))
	minTerm, termErr := parseNumber("min_term", c.query.Get("min_term"))
	if err := cmp.Or(indexErr, termErr); err != nil {
		return err
	}
	request := wireRequest{opcode: opcodeRead}
	replica, err := c.admitBody(&request)
	if err != nil {
		return err
	} else if replica.Querier == nil {
		return fmt.Errorf("%w: group %d has no remote.Querier", ErrInvalidRequest, c.groupID)
	}
	call := serverCall{
		opcode: opcodeRead, querier: replica.Querier, query: request.data, minIndex: minIndex,
		group: replica.Group, epoch: replica.Group.GetStateEpoch(),
	}
	defer context.AfterFunc(c.request.Context(), func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		call.read.cancel()
	})()
	return c.writeResult(&call, replica.Group.ReadBarrierAfterAsync(minIndex, minTerm))
}

func (c *httpCall) writeResult(call *serverCall, future *termraft.Future) error {
	select {
	case <-future.Done():
	case <-c.request.Context().Done():
		c.outcome = termraft.Unknown
		return errAbandoned
	}
	call.connection = c.serverConnection
	call.result, call.err = future.Wait()
	reply := c.server.buildReply(call)
	if c.outcome = reply.Outcome; reply.Outcome == termraft.Committed {
		c.writer.Header().Set("Termraft-Index", strconv.FormatUint(reply.Index, 10))
		if reply.Term != 0 {
			c.writer.Header().Set("Termraft-Term", strconv.FormatUint(reply.Term, 10))
		}
	}
	if reply.Err != nil {
		return reply.Err
	}
	c.writer.Header().Set("Termraft-Code", strconv.Itoa(int(reply.Value.Code)))
	c.writer.Header().Set("Content-Type", "application/octet-stream")
	_ = http.NewResponseController(c.writer).SetWriteDeadline(time.Now().Add(httpTransferTimeout))
	_, _ = c.writer.Write(reply.Value.Data) // an error means that the client has disconnected
	return nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value) // an error means that the client has disconnected
}
