package browsertest

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/netfault"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func newAuthority(t *testing.T) *certs.Authority {
	authority, err := certs.NewAuthority("test", 0)
	require.NoError(t, err)
	return authority
}

func newHostTLSConfig(t *testing.T, authority *certs.Authority, id termraft.HostID) *tls.Config {
	keyPair, issueErr := authority.IssueHost(uint64(id), certs.Options{})
	config, err := authority.NewTLSConfig(keyPair)
	require.NoError(t, issueErr, err)
	return config
}

// newCertificateProxy forwards to server with the certificate of config. Headless Chromium cannot select a client
// certificate without a machine-wide policy. A failed handshake gives status 502.
func newCertificateProxy(t *testing.T, server *httptest.Server, config *tls.Config) http.Handler {
	target, err := url.Parse(server.URL)
	require.NoError(t, err)
	transport := &http.Transport{TLSClientConfig: config}
	t.Cleanup(transport.CloseIdleConnections)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = transport
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, err error) {
		http.Error(writer, err.Error(), http.StatusBadGateway)
	}
	return proxy
}

func TestPageOverTLSWithEachRole(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	host := startManagedCluster(t, func(config *termraft.Config) {
		config.TLS = newHostTLSConfig(t, authority, config.HostID)
	}).Hosts[1]
	server := httptest.NewUnstartedServer(admin.NewHandler(host, admin.Options{Logger: slog.New(slog.DiscardHandler)}))
	server.TLS = newHostTLSConfig(t, authority, 1)
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelInfo)
	server.StartTLS()
	t.Cleanup(server.Close)
	newClientConfig := func(issuer *certs.Authority, role certs.Role) *tls.Config {
		keyPair, issueErr := issuer.IssueClientWithRoles("client", 0, role)
		config, err := authority.NewTLSConfig(keyPair)
		require.NoError(t, issueErr, err)
		return config
	}
	anonymousConfig := newClientConfig(authority, certs.RoleOperator)
	anonymousConfig.Certificates = nil

	for name, test := range map[string]struct {
		config                   *tls.Config
		readStatus, changeStatus int64
	}{
		"operator":          {newClientConfig(authority, certs.RoleOperator), 200, 200},
		"host":              {newHostTLSConfig(t, authority, 2), 200, 200},
		"monitor":           {newClientConfig(authority, certs.RoleMonitor), 200, 403},
		"worker":            {newClientConfig(authority, certs.RoleWorker), 403, 0},
		"another authority": {newClientConfig(newAuthority(t), certs.RoleOperator), 502, 0},
		"no certificate":    {anonymousConfig, 502, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := openBrowser(t, newCertificateProxy(t, server, test.config))
			b.expectResponse(test.readStatus, chromedp.Navigate(b.origin))
			if test.readStatus != 200 {
				b.expectValue(`document.getElementById("hosts") === null`, "true")
				return
			}
			b.refreshUntil(`summary.innerText.startsWith("3 of 3 hosts reachable · 6 of 6 groups with a leader")`, "true")
			b.submitChange(test.changeStatus, admin.ActionDrain, nil)
			if isDraining := host.Stats().Draining; isDraining != (test.changeStatus == 200) {
				t.Fatalf("Draining is %v after status %d", isDraining, test.changeStatus)
			}
			if test.changeStatus == 200 {
				b.submitChange(200, admin.ActionUndrain, nil)
			} else {
				b.expectText("body", "operator")
			}
		})
	}
}

func TestBothSidesOfPartitionExplainItAndRecover(t *testing.T) {
	t.Parallel()
	const isolatedHost = 3
	var isPartitioned atomic.Bool
	cluster := startManagedCluster(t, func(config *termraft.Config) {
		self := config.HostID
		config.Dial = func(ctx context.Context, peer termraft.HostID, address string) (net.Conn, error) {
			return netfault.DialWithCuts(ctx, address, func() netfault.Link {
				if isPartitioned.Load() && (self == isolatedHost) != (peer == isolatedHost) {
					return netfault.Link{Outbound: netfault.CutDelay, Inbound: netfault.CutDelay}
				}
				return netfault.Link{}
			})
		}
	})
	t.Cleanup(func() { isPartitioned.Store(false) })
	majority := openPage(t, cluster.Hosts[1])
	minority := openPage(t, cluster.Hosts[isolatedHost])

	isPartitioned.Store(true)
	majority.waitForCards("critical Groups would not survive one more failure; warning No answer from host 3")
	minority.waitForCards("critical The majority is lost in 6 of 6 groups; " +
		"warning No majority of the catalog answers this host; warning No answer from hosts 1 and 2")
	minority.expectText("#problems", "they are cut off from this one, and may still be serving")
	minority.expectValue(`document.querySelector("#host-1 a").href`, "http://host1.test/")
	majority.submitChange(503, admin.ActionDrain, nil)
	majority.expectText("#result", "NOT safe to stop")

	isPartitioned.Store(false)
	majority.waitForCards("")
	minority.waitForCards("")
	minority.expectText("#summary", "6 of 6 groups with a leader")
}
