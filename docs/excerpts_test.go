package docs_test

// The pages show parts of this file. The functions named _ are only compiled.

import (
	"context"
	"crypto/x509"
	"database/sql"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/metrics"
)

// README.md
func _(ctx context.Context, id termraft.HostID, machine termraft.StateMachine) error {
	host, err := termraft.Open(termraft.Config{
		ClusterID: "example", HostID: id, DataDir: fmt.Sprint("data/host-", id),
		Peers: map[termraft.HostID]string{1: "127.0.0.1:7401", 2: "127.0.0.1:7402", 3: "127.0.0.1:7403"},
	})
	if err != nil {
		return err
	}
	group, err := host.StartGroup(termraft.GroupConfig{
		ID: 1, InitialVoters: []termraft.HostID{1, 2, 3},
		StateMachine: machine, // Apply, Snapshot and Restore
		Jobs: []termraft.Job{{Name: "announce", Run: func(ctx context.Context, term *termraft.Term) error {
			_, err := term.Propose(ctx, []byte("new leader")) // appended in this term, or never
			return err
		}}},
	})
	if err != nil {
		return err
	}
	result, err := group.Propose(ctx, []byte("command")) // on any replica
	fmt.Println(result.Outcome, result.Value, err)
	return host.Close()
}

// getting-started.md
func _(ctx context.Context, session *termraft.Session, command []byte) (termraft.Result, error) {
	result, err := session.Propose(ctx, command) // session is from group.NewSession(callsInFlight)
	return result, err
}

// leader-jobs.md
func _(ctx context.Context, term *termraft.Term, database *sql.DB, worker, task string) error {
	_, err := database.ExecContext(ctx,
		"UPDATE tasks SET worker = $1, term = $2 WHERE id = $3 AND term <= $2", worker, term.Number(), task)
	return err
}

// leader-jobs.md
func _(ctx context.Context, group *termraft.Group, command []byte) (termraft.Result, error) {
	term, isLeader := group.CurrentTerm()
	if !isLeader {
		return termraft.Result{Outcome: termraft.NotLeader, Leader: group.Status().Leader}, termraft.ErrNotLeader
	}
	return term.Propose(ctx, command)
}

// leader-jobs.md
func _(ctx context.Context, term *termraft.Term) error {
	for term.MinAppVersion() < 2 {
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
	}
	if err := term.RequireAppVersion(ctx, 2); err != nil {
		return err
	}
	_, err := term.Propose(ctx, []byte("enable version 2"))
	return err
}

// observability.md
func _(host *termraft.Host, mux *http.ServeMux) {
	prometheus.MustRegister(metrics.NewCollector(host, metrics.Options{}))
	mux.Handle("/metrics", access.Policy{Host: host, Role: certs.RoleMonitor}.Protect(promhttp.Handler()))
	mux.Handle("/admin/", http.StripPrefix("/admin", admin.NewHandler(host, admin.Options{})))
}

// security.md
func _() error {
	authority, err := certs.NewAuthority("production", 0) // 0: valid for 10 years
	if err != nil {
		return err
	}
	host, hostErr := authority.IssueHost(1, certs.Options{Names: []string{"alpha.example.com"}}) // valid for 1 year
	operator, operatorErr := authority.IssueClient("operator", 0)
	if err := errors.Join(hostErr, operatorErr); err != nil {
		return err
	}
	return errors.Join(
		authority.WriteFiles("pki"),                     // ca.crt, ca.key
		host.WriteFiles("pki", certs.FormatHostName(1)), // host-1.crt, host-1.key
		operator.WriteFiles("pki", "operator"),
	)
}

// security.md
func _(config *termraft.Config) (err error) {
	config.TLS, err = certs.LoadTLSConfig(certs.LocateFiles("pki", certs.FormatHostName(uint64(config.HostID))))
	return err
}

// docs/change-stream.md
func _(ctx context.Context, group *termraft.Group, position termraft.Position, publish func([]byte)) error {
	for entry, err := range group.ReadEntries(ctx, position) {
		if err != nil {
			return err
		}
		publish(entry.Data)
		position = entry.Position()
	}
	return fmt.Errorf("the sequence has ended at index %d without an error", position.Index)
}

// security.md
func _(config *termraft.Config) {
	config.IdentifyCertificate = func(leaf *x509.Certificate) (identity termraft.CertificateIdentity) {
		if len(leaf.URIs) != 1 {
			return identity
		}
		name := leaf.URIs[0].String()
		if suffix, isHost := strings.CutPrefix(name, "spiffe://example.org/production/raft/"); isHost {
			if id, err := strconv.ParseUint(suffix, 10, 64); err == nil {
				identity.HostID = termraft.HostID(id)
			}
		} else if name == "spiffe://example.org/production/frontend" {
			identity.Roles = []certs.Role{certs.RoleWorker}
		}
		return identity
	}
}
