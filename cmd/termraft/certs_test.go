package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestCertsCommandsIssueAndRenewForRunningHost(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCerts := func(expectedCode int, expectedText string, arguments ...string) []byte {
		t.Helper()
		arguments = append([]string{"certs", "--dir=" + directory}, arguments...)
		return runOfflineCommand(t, expectedCode, expectedText, arguments...)
	}
	runCerts(exitFailure, "listed twice", "create", "--cluster-id=test", "--hosts=2,2")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the failed command left %v, with the error %v", entries, err)
	}
	runCerts(0, "host-3.crt", "create", "--cluster-id=test", "--hosts=2,3")
	runCerts(exitFailure, "file exists", "create", "--cluster-id=test", "--hosts=4")
	runCerts(0, "10.0.0.1", "add-host", "--id=1", "--name=host-1.example.com,10.0.0.1", "--validity=1h")
	runCerts(exitFailure, "file exists", "add-host", "--id=1")
	runCerts(0, "on-call.crt", "add-operator", "on-call")
	for _, name := range []string{"ca", "host-7", "../outside"} {
		runCerts(exitFailure, "expected a client name", "add-operator", name)
	}
	runCerts(exitFailure, "cannot be renewed", "renew", "ca")
	runCerts(exitFailure, "unknown command", "revoke")

	files := certs.LocateFiles(directory, "host-1")
	_, httpAddress, _ := startSingleHost(t, "--tls-ca="+files.CA, "--tls-cert="+files.Certificate, "--tls-key="+files.Key)
	var before, after []certificateSubject
	require.NoError(t, json.Unmarshal(runCerts(exitNeedsAttention, "host-1 expires", "list", "--json"), &before))
	runCerts(0, "operator.crt", "renew")
	require.NoError(t, json.Unmarshal(runCerts(0, "", "list", "--json"), &after))
	renewedExpiry := after[1].ExpiresAt
	for i := 1; i < len(after); i++ { // the authority is first, and must not change
		after[i].ExpiresAt = before[i].ExpiresAt
	}
	if len(before) != 6 || !reflect.DeepEqual(before, after) {
		t.Fatalf("the renewal changed %+v to %+v", before, after)
	}

	tlsConfig, err := certs.LoadTLSConfig(certs.LocateFiles(directory, "on-call"))
	require.NoError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+httpAddress+"/v1/groups/1", nil)
	require.NoError(t, err)
	response, err := client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	expiry := response.TLS.PeerCertificates[0].NotAfter
	if response.StatusCode != http.StatusOK || !expiry.Equal(renewedExpiry) {
		t.Fatalf("the status is %d and the expiry %v, expected 200 and %v", response.StatusCode, expiry, renewedExpiry)
	}
}

func TestFailedCertsCreateLeavesNoDirectory(t *testing.T) {
	t.Parallel()
	for argument, cause := range map[string]string{
		"--hosts=1":       "listed twice",
		"--operators=a,a": "listed twice",
		"--operators=" + strings.Repeat("a", 300): "too long",
		"--validity=0d": "such as 365d",
		"--validity=1y": "such as 365d",
	} {
		directory := filepath.Join(t.TempDir(), "pki")
		output, err := newTermraftCommand(t,
			"certs", "create", "--dir="+directory, "--cluster-id=test", "--hosts=1", argument).CombinedOutput()
		_, statErr := os.Stat(directory)
		if err == nil || !strings.Contains(string(output), cause) || !os.IsNotExist(statErr) {
			t.Errorf("%.20s gave %v and %s, and Stat %v; expected %q and no directory",
				argument, err, output, statErr, cause)
		}
	}
}

func TestCertsFlagsAcceptDecimalIDsListsAndDays(t *testing.T) {
	t.Parallel()
	common := []string{"certs", "--dir=" + t.TempDir(), "--json", "--validity=400d", "--name=a\r\nb\r\n"}
	var names []string
	for _, arguments := range [][]string{
		{"create", "--cluster-id=test", "--hosts=1, 2\n010\n", "--operators=ann\nbob"}, {"add-host", "--id=011"},
	} {
		var subjects []certificateSubject
		require.NoError(t, json.Unmarshal(runOfflineCommand(t, 0, "", slices.Concat(common, arguments)...), &subjects))
		for _, subject := range subjects {
			names = append(append(names, subject.Name), subject.DNSNames...)
			validity := time.Until(subject.ExpiresAt).Round(time.Hour)
			if subject.Name != "ca" && validity != 400*24*time.Hour {
				t.Errorf("the validity of %s is %v, expected 400 days", subject.Name, validity)
			}
		}
	}
	const expected = "ca host-1 a b host-2 a b host-10 a b ann bob host-11 a b"
	if actual := strings.Join(names, " "); actual != expected {
		t.Errorf("the names are %q, expected %q", actual, expected)
	}
}

func TestCertsRenewKeepsTheWorkerID(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	directoryFlag := "--dir=" + directory
	runOfflineCommand(t, 0, "", "certs", "create", directoryFlag, "--cluster-id=test", "--hosts=1")
	runOfflineCommand(t, 0, "", "certs", "add-worker", directoryFlag, "worker-1")
	runOfflineCommand(t, 0, "", "certs", "add-worker", directoryFlag, "gateway", "--frontend")
	runOfflineCommand(t, 0, "", "certs", "renew", directoryFlag)
	for name, expected := range map[string]string{"worker-1": "worker-1", "gateway": ""} {
		chain, err := certs.ReadCertificates(certs.LocateFiles(directory, name).Certificate)
		require.NoError(t, err)
		if id := certs.FindWorkerID(chain[0], "test"); id != expected {
			t.Errorf("certificate %q names the worker %q, expected %q", name, id, expected)
		}
	}
}

func TestCertsRenewKeepsRoles(t *testing.T) {
	t.Parallel()
	directoryFlag := "--dir=" + t.TempDir()
	runOfflineCommand(t, 0, "", "certs", "create", directoryFlag, "--cluster-id=test", "--hosts=1")
	for _, role := range []string{"operator", "worker", "monitor"} {
		runOfflineCommand(t, 0, "", "certs", "add-"+role, directoryFlag, role+"-2")
		var subjects []struct{ Roles []string }
		output := runOfflineCommand(t, 0, "", "certs", "renew", directoryFlag, "--json", role+"-2")
		require.NoError(t, json.Unmarshal(output, &subjects))
		if !slices.Equal(subjects[0].Roles, []string{role}) {
			t.Errorf("the roles after the renewal are %v, expected %s", subjects[0].Roles, role)
		}
	}
}

func TestCertsRenewSkipsCertificatesOfAReplacedAuthority(t *testing.T) {
	t.Parallel()
	directory, newDirectory := t.TempDir(), t.TempDir()
	directoryFlag := "--dir=" + directory
	readFile := func(directory, name string) []byte {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return content
	}
	runOfflineCommand(t, 0, "", "certs", "create", directoryFlag, "--cluster-id=test", "--hosts=1", "--operators=kept,revoked")
	runOfflineCommand(t, 0, "", "certs", "create", "--dir="+newDirectory, "--cluster-id=test", "--hosts=1")
	bundle := slices.Concat(readFile(directory, "ca.crt"), readFile(newDirectory, "ca.crt"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.crt"), bundle, 0o600))
	for _, name := range []string{"host-1.crt", "host-1.key"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), readFile(newDirectory, name), 0o600))
	}
	runOfflineCommand(t, 0, "", "certs", "list", directoryFlag)

	for _, name := range []string{"ca.crt", "ca.key"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), readFile(newDirectory, name), 0o600))
	}
	revokedCertificate := readFile(directory, "revoked.crt")
	runOfflineCommand(t, exitNeedsAttention, "the certificates kept, revoked,", "certs", "list", directoryFlag)
	runOfflineCommand(t, 0, "kept.crt", "certs", "renew", directoryFlag, "kept")
	runOfflineCommand(t, exitNeedsAttention, "the certificates revoked,", "certs", "renew", directoryFlag)
	if !slices.Equal(readFile(directory, "revoked.crt"), revokedCertificate) {
		t.Error("the new authority has signed revoked.crt")
	}
	if slices.Equal(readFile(directory, "host-1.crt"), readFile(newDirectory, "host-1.crt")) {
		t.Error("host-1.crt was not renewed")
	}
	require.NoError(t, removeKeyPair(directory, "revoked"))
	runOfflineCommand(t, 0, "", "certs", "list", directoryFlag)
}
