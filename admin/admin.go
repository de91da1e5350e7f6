// Package admin serves a cluster's status page, a JSON API and the operator's changes over HTTP.
//
//	mux.Handle("/admin/", http.StripPrefix("/admin", admin.NewHandler(host, admin.Options{})))
//
// The endpoints are listed in docs/admin-api.md.
package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/guard"
)

// Options configures NewHandler. The zero value is safe.
type Options struct {
	// Authorize returns nil if the caller may make changes and download backups. The default is [access.CheckRequest],
	// which here requires [certs.RoleOperator] in the host's cluster. Cross-site requests from browsers and
	// certificates of other clusters are refused whatever it returns.
	Authorize func(request *http.Request) error
	// AuthorizeRead returns nil if the caller may read the status. The default is Authorize. Here
	// [access.CheckRequest] also accepts [certs.RoleMonitor].
	AuthorizeRead func(request *http.Request) error
	// Logger records each change and its caller at Info. The default is [slog.Default].
	Logger *slog.Logger
}

type handler struct {
	host     *termraft.Host
	logger   *slog.Logger
	models   modelLoader
	outcomes outcomeStore
}

// NewHandler returns the handler of host. It serves the page at "/" and the API under "/api/". All its links are
// relative, so it works under any prefix that [http.StripPrefix] removes.
func NewHandler(host *termraft.Host, options Options) http.Handler {
	h := &handler{host: host, logger: guard.WrapLogger(cmp.Or(options.Logger, slog.Default()))}
	mux := http.NewServeMux()
	for pattern, serve := range map[string]handlerFunc{
		"GET /{$}":              h.servePage,
		"GET /api/status":       h.serveStatus,
		"GET /api/overview":     h.serveOverview,
		"GET /api/cluster":      h.serveCluster,
		"GET /api/placement":    h.servePlacement,
		"GET /api/location":     h.serveLocation,
		"GET /api/serving":      h.newCheckHandler(h.checkServing),
		"GET /api/ready":        h.newCheckHandler(host.WaitReady),
		"GET /api/safe-to-stop": h.newCheckHandler(host.CheckSafeToStop),
		"POST /{$}":             h.servePageChange,
		"POST /api/backup":      h.serveBackup,

		"GET /api/entries":        h.serveEntries,
		"POST /api/restore-group": h.serveGroupRestore,
	} {
		mux.Handle(pattern, serve)
	}
	for action := range parametersByAction {
		mux.Handle("POST /api/"+string(action), h.newChangeHandler(action))
	}
	protected := protectRoutes(mux, host, options)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'; connect-src 'self'; "+
			"script-src '"+pageScriptHash+"'; "+
			"form-action 'self'; frame-ancestors 'none'; base-uri 'none'")
		protected.ServeHTTP(writer, request)
	})
}

// handlerFunc is a handler that returns an error instead of writing a response.
type handlerFunc func(writer http.ResponseWriter, request *http.Request) error

func (f handlerFunc) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := f(writer, request); err != nil {
		http.Error(writer, err.Error(), getStatusCode(err))
	}
}

var (
	errInvalidRequest = errors.New("invalid request")
	errNotFound       = errors.New("not found")
	errRefused        = errors.New("refused")
)

func getStatusCode(err error) int {
	switch {
	case errors.Is(err, errInvalidRequest):
		return http.StatusBadRequest
	case errors.Is(err, errNotFound):
		return http.StatusNotFound
	case errors.Is(err, errRefused):
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

func writeJSON[T any](writer http.ResponseWriter, statusCode int, value T) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value) // fails only if the client has disconnected
}

func (h *handler) serveStatus(writer http.ResponseWriter, request *http.Request) error {
	p := parseParameters(request, statusParameters...)
	query := p.getQuery()
	if p.err != nil {
		return p.err
	}
	writeJSON(writer, http.StatusOK, buildStatus(request.Context(), h.host, query))
	return nil
}

// CheckResult is the response of /api/serving, /api/ready and /api/safe-to-stop.
type CheckResult struct {
	HostID termraft.HostID `json:"host_id"`
	OK     bool            `json:"ok"`
	Reason string          `json:"reason,omitempty"`
}

func (h *handler) newCheckHandler(check func(ctx context.Context) error) handlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) error {
		p := parseParameters(request, "timeout")
		timeout := p.getTimeout(checkTimeout.ToDuration(h.host.Info().ElectionTimeout))
		ctx, cancel := context.WithTimeout(request.Context(), timeout)
		defer cancel()
		if p.err != nil {
			return p.err
		}
		result, statusCode := CheckResult{HostID: h.host.ID(), OK: true}, http.StatusOK
		if err := check(ctx); err != nil {
			result.OK, result.Reason, statusCode = false, err.Error(), http.StatusServiceUnavailable
		}
		writeJSON(writer, statusCode, result)
		return nil
	}
}

// serveBackup is a POST because it takes snapshots, which a cross-site GET must not be able to cause.
func (h *handler) serveBackup(writer http.ResponseWriter, request *http.Request) error {
	p := parseParameters(request, "groups", "excluded_groups", "allow_stale")
	ids, _ := p.getGroups()
	excludedIDs, excludesAll := p.getGroupList("excluded_groups")
	if excludesAll {
		p.rejectValue("excluded_groups", "positive group ids")
	}
	options := termraft.BackupOptions{Groups: ids, ExcludedGroups: excludedIDs, AllowStale: p.getBool("allow_stale")}
	if p.err != nil {
		return p.err
	}
	download := &downloadWriter{response: writer, fileName: "termraft.backup"}
	_, err := h.host.Backup(request.Context(), download, options)
	h.logChange(request, "backup", err)
	if err != nil && download.hasStarted {
		_ = http.NewResponseController(writer).Flush() // without the status line, the host would seem to be down
		panic(http.ErrAbortHandler)                    // breaks the connection, so that the client cannot take the body for complete
	}
	if errors.Is(err, termraft.ErrGroupNotFound) {
		return fmt.Errorf("%w: %w", errNotFound, err)
	}
	return err
}

// downloadWriter sets the headers of a download at the first write, so that an earlier error is a plain response.
type downloadWriter struct {
	response   http.ResponseWriter
	fileName   string
	hasStarted bool
}

func (w *downloadWriter) Write(data []byte) (int, error) {
	if !w.hasStarted {
		w.hasStarted = true
		w.response.Header().Set("Content-Type", "application/octet-stream")
		w.response.Header().Set("Content-Disposition", "attachment; filename="+w.fileName)
	}
	return w.response.Write(data)
}

func (h *handler) logChange(request *http.Request, action Action, err error) {
	attributes := []slog.Attr{
		slog.String("action", string(action)), slog.String("parameters", request.Form.Encode()),
		slog.String("remote_address", request.RemoteAddr),
	}
	if request.TLS != nil && len(request.TLS.VerifiedChains) > 0 {
		attributes = append(attributes, slog.String("certificate", request.TLS.VerifiedChains[0][0].Subject.String()))
	}
	if err != nil {
		attributes = append(attributes, slog.String("error", err.Error()))
	}
	h.logger.LogAttrs(request.Context(), slog.LevelInfo, "admin request", attributes...)
}
