package main

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/metrics"
)

// mountAdminHandlers adds the status page and the metrics. The caller authorizes reads without a certificate for the
// whole mux. Changes keep the default check, so --insecure-remote-clients does not open them.
func (s *servedHost) mountAdminHandlers(mux *http.ServeMux) {
	checkMonitor := access.Policy{Host: s.host, Role: certs.RoleMonitor}.CheckCertificate
	options := admin.Options{AuthorizeRead: checkMonitor, Logger: s.logger}
	mux.Handle(adminPath+"/", http.StripPrefix(adminPath, admin.NewHandler(s.host, options)))
	mux.Handle("GET /{$}", http.RedirectHandler(adminPath+"/", http.StatusFound))
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics.NewCollector(s.host, metrics.Options{}),
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", access.ProtectWith(checkMonitor, promhttp.HandlerFor(registry, promhttp.HandlerOpts{})))
}
