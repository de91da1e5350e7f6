package termraft_test

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
)

// requestBackupAs calls the admin handler of host 1 with a certificate of caller, and returns the HTTP status.
func (c *directoryCluster) requestBackupAs(caller hostID, authority *certs.Authority) int {
	keyPair, err := authority.IssueHost(uint64(caller), certs.Options{})
	c.checkError(err)
	certificate, err := tls.X509KeyPair(keyPair.CertificatePEM, keyPair.KeyPEM)
	c.checkError(err)
	request := httptest.NewRequestWithContext(c.Context(), http.MethodPost, "https://localhost/api/backup", nil)
	request.TLS.VerifiedChains = [][]*x509.Certificate{{certificate.Leaf}}
	response := httptest.NewRecorder()
	admin.NewHandler(c.hosts[1], admin.Options{}).ServeHTTP(response, request)
	return response.Code
}

func (c *directoryCluster) expectAwareOfDecommission(id hostID) {
	sendRequest := func(handler http.Handler, path string) *httptest.ResponseRecorder {
		request := httptest.NewRequestWithContext(c.Context(), http.MethodGet, "http://localhost"+path, nil)
		request.RemoteAddr = "127.0.0.1:1"
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		return response
	}
	probe := sendRequest(admin.NewProbeHandler(c.hosts[id]), "/serving")
	expectEqual(c.T, "status of /serving", probe.Code, http.StatusServiceUnavailable)
	for _, path := range []string{"/api/status", "/api/overview"} {
		var report struct{ Problems []admin.Problem }
		handler := admin.NewHandler(c.hosts[id], admin.Options{AuthorizeRead: access.CheckOrigin})
		c.checkError(json.NewDecoder(sendRequest(handler, path).Body).Decode(&report))
		if len(report.Problems) != 1 || report.Problems[0].Kind != admin.ProblemDecommissioned {
			c.Fatalf("%s has the problems %+v, expected only the decommission", path, report.Problems)
		}
	}
	expectMessage(c.T, c.hosts[id].RebuildCatalog(c.newContext()), "is decommissioned")
}

func TestDecommissionedHostIsRefusedDespiteItsCertificate(t *testing.T) {
	runEmptyDeployment(t, 4, func(c *directoryCluster) {
		// The process matches certificates by cluster id, and parallel tests decommission hosts of the default one.
		c.clusterID = "decommission"
		authority, err := certs.NewAuthority(c.clusterID, 0)
		c.checkError(err)
		c.configure = func(config *termraft.Config) {
			keyPair, err := authority.IssueHost(uint64(config.HostID), certs.Options{})
			c.checkError(err)
			config.InsecurePlaintext = false
			config.TLS, err = authority.NewTLSConfig(keyPair)
			c.checkError(err)
		}
		c.deployGroups(placement{1: c.hostIDs})
		c.checkError(c.getGroup(1, 1).RemoveMember(c.Context(), 4))
		expectEqual(c.T, "status for the removed host", c.requestBackupAs(4, authority), http.StatusOK)
		c.stopHosts(3) // which misses the call
		for range 2 {
			c.checkError(c.hosts[1].DecommissionHost(c.newContext(), 4))
		}
		for _, step := range []func(){
			func() { c.startHosts(3) },
			func() { c.restartHosts(c.hostIDs...) },
			func() {
				c.wipeHosts(4)
				c.startHosts(4)
			},
		} {
			step()
			time.Sleep(recoveryBound)
			before := c.hosts[4].Stats().BytesReceived
			time.Sleep(recoveryBound)
			stats := c.hosts[4].Stats()
			expectEqual(c.T, "connected peers of host 4", stats.ConnectedPeers, 0)
			expectEqual(c.T, "bytes received by host 4", stats.BytesReceived, before)
			c.expectCommandsOn(listHosts(1, 3), 1, "first")
			expectEqual(c.T, "status for host 4", c.requestBackupAs(4, authority), http.StatusForbidden)
			expectEqual(c.T, "status for host 2", c.requestBackupAs(2, authority), http.StatusOK)
			c.expectAwareOfDecommission(4)
		}
		expectMessage(c.T, c.hosts[4].WaitReady(c.newContext()), "host 4 is decommissioned")
		expectError(c.T, c.getGroup(1, 1).AddMember(c.Context(), 4), termraft.ErrInvalidChange)
		expectMessage(c.T, c.getGroup(1, 1).AddMember(c.Context(), 4), "host 4 is decommissioned")
	})
}
