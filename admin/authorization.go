package admin

import (
	"net/http"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/listen"
)

// monitorPatterns holds the routes that Options.AuthorizeRead guards. They change nothing and reveal no group's data.
var monitorPatterns = map[string]bool{
	"GET /{$}": true, "GET /api/status": true, "GET /api/ready": true, "GET /api/safe-to-stop": true,
	"GET /api/cluster": true, "GET /api/location": true, "GET /api/serving": true,
	"GET /api/overview": true, "GET /api/placement": true,
}

// protectRoutes guards the whole of mux, so that a route requires an operator unless monitorPatterns lists it.
func protectRoutes(mux *http.ServeMux, host *termraft.Host, options Options) http.Handler {
	if options.Authorize == nil {
		options.Authorize = access.CheckRequest
	}
	if options.AuthorizeRead == nil {
		options.AuthorizeRead = options.Authorize
	}
	monitorPolicy := access.Policy{Host: host, Role: certs.RoleMonitor}
	operatorPolicy := access.Policy{Host: host, Role: certs.RoleOperator}
	monitorHandler := monitorPolicy.ProtectWith(options.AuthorizeRead, mux)
	operatorHandler := access.ProtectWith(access.CheckOrigin, operatorPolicy.ProtectWith(options.Authorize, mux))
	return listen.CloseExcessConnections(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, pattern := mux.Handler(request); monitorPatterns[pattern] {
			monitorHandler.ServeHTTP(writer, request)
		} else {
			operatorHandler.ServeHTTP(writer, request)
		}
	}))
}
