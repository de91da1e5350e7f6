package main

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust/trusttest"
)

// writeForeignCertificate writes alice.crt with the given subject unit and URI names, as another PKI would.
func writeForeignCertificate(t *testing.T, unit string, uris ...string) (directory string) {
	directory, _ = createHostCertificates(t)
	authority, err := certs.LoadAuthority(directory)
	require.NoError(t, err)
	template := x509.Certificate{Subject: pkix.Name{OrganizationalUnit: []string{unit}}}
	require.NoError(t, trusttest.IssueCertificate(t, authority, template, uris...).WriteFiles(directory, "alice"))
	return directory
}

func TestRenewalKeepsTheIdentityOfRenamedFiles(t *testing.T) {
	t.Parallel()
	for _, arguments := range [][]string{{"add-worker"}, {"add-worker", "--frontend"}, {"add-operator"}} {
		directory, _ := createHostCertificates(t)
		runOfflineCommand(t, 0, "", append(append([]string{"certs", "--dir=" + directory}, arguments...), "worker-17")...)
		source, target := certs.LocateFiles(directory, "worker-17"), certs.LocateFiles(directory, "node.example.com")
		require.NoError(t, os.Rename(source.Certificate, target.Certificate), os.Rename(source.Key, target.Key))
		before, beforeErr := certs.ReadCertificates(target.Certificate)
		runOfflineCommand(t, 0, "node.example.com", "certs", "renew", "--dir="+directory)
		after, afterErr := certs.ReadCertificates(target.Certificate)
		require.NoError(t, beforeErr, afterErr)
		if after[0].Equal(before[0]) || fmt.Sprint(after[0].URIs) != fmt.Sprint(before[0].URIs) {
			t.Errorf("%v: the URI names are %v, expected a new certificate with %v", arguments, after[0].URIs, before[0].URIs)
		}
	}
}

func TestRenewalKeepsWhetherAWorkerWithTheMonitorRoleIsNamed(t *testing.T) {
	t.Parallel()
	for expected, names := range map[string][]string{"": nil, "w": {"termraft://worker-id/test/w"}} {
		directory := writeForeignCertificate(t, "test", append(names, "termraft://worker/test/w", "termraft://monitor/test/w")...)
		runOfflineCommand(t, 0, "", "certs", "renew", "--dir="+directory)
		chain, err := certs.ReadCertificates(certs.LocateFiles(directory, "alice").Certificate)
		require.NoError(t, err)
		if id, roles := certs.FindWorkerID(chain[0], "test"), certs.ListRoles(chain[0], "test"); id != expected || len(roles) != 2 {
			t.Errorf("the certificate has the worker ID %q and the roles %v, expected %q and both roles", id, roles, expected)
		}
	}
}

func TestRenewalThatWouldLoseANameIsRefused(t *testing.T) {
	t.Parallel()
	directory := writeForeignCertificate(t, "test",
		"termraft://worker/test/w", "termraft://operator/test/w", "termraft://worker-id/test/w")
	path := certs.LocateFiles(directory, "alice").Certificate
	before, beforeErr := os.ReadFile(path)
	runOfflineCommand(t, exitFailure, "termraft://worker-id/test/w", "certs", "renew", "--dir="+directory)
	after, afterErr := os.ReadFile(path)
	if require.NoError(t, beforeErr, afterErr); !bytes.Equal(before, after) {
		t.Error("the refused renewal has replaced the certificate")
	}
}

func TestRenewalOfACertificateWithoutARoleIsRefused(t *testing.T) {
	t.Parallel()
	directory := writeForeignCertificate(t, "test", "termraft://client/test/alice")
	runOfflineCommand(t, exitFailure, "certs add-operator", "certs", "renew", "--dir="+directory)
	require.NoError(t, removeKeyPair(directory, "alice"))
	runOfflineCommand(t, 0, "operator", "certs", "add-operator", "alice", "--dir="+directory)
	runOfflineCommand(t, 0, "alice", "certs", "renew", "--dir="+directory)
}

func TestListTakesTheClusterAndTheRolesFromTheURINames(t *testing.T) {
	t.Parallel()
	directory := writeForeignCertificate(t, "Infrastructure", "termraft://operator/test/alice")
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs([]string{"certs", "list", "--json", "--dir=" + directory})
	root.SetOut(&output)
	_ = root.ExecuteContext(t.Context()) // the certificate expires soon
	var subjects []certificateSubject
	require.NoError(t, json.Unmarshal(output.Bytes(), &subjects))
	if alice := subjects[0]; alice.ClusterID != "test" || !slices.Equal(alice.Roles, []certs.Role{certs.RoleOperator}) {
		t.Errorf("the certificate is listed as %+v, expected an operator of cluster test", alice)
	}
}

func TestListReportsTheEarliestExpiryOfAChain(t *testing.T) {
	t.Parallel()
	directory, _ := createHostCertificates(t)
	runOfflineCommand(t, 0, "host-1", "certs", "list", "--dir="+directory)
	issuer, issuerErr := certs.NewAuthority("test", 72*time.Hour)
	path := certs.LocateFiles(directory, "host-1").Certificate
	leaf, readErr := os.ReadFile(path)
	require.NoError(t, issuerErr, readErr)
	require.NoError(t, os.WriteFile(path, append(leaf, issuer.KeyPair().CertificatePEM...), 0o600))
	runOfflineCommand(t, exitNeedsAttention, "host-1 expires", "certs", "list", "--dir="+directory)
}
