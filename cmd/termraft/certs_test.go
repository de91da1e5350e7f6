package main

import (
	"encoding/json"
	"net/http"
	"os"
	"reflect"
	"testing"

	"github.com/lorimer-scheduling/termraft/certs"
)

func TestCertsCommandsIssueAndRenewForRunningHost(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCerts := func(expectedCode int, expectedText string, arguments ...string) []byte {
		t.Helper()
		arguments = append([]string{"certs", "--dir=" + directory}, arguments...)
		return runOfflineCommand(t, expectedCode, expectedText, arguments...)
	}
	runCerts(exitFailure, "file exists", "create", "--cluster-id=test", "--hosts=2,2")
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the failed command left %v, with the error %v", entries, err)
	}
	runCerts(0, "host-3.crt", "create", "--cluster-id=test", "--hosts=2,3")
	runCerts(exitFailure, "file exists", "create", "--cluster-id=test", "--hosts=4")
	runCerts(0, "10.0.0.1", "add-host", "--id=1", "--name=host-1.example.com,10.0.0.1", "--validity=1h")
	runCerts(exitFailure, "file exists", "add-host", "--id=1")
	runCerts(0, "on-call.crt", "add-operator", "on-call")
	for _, name := range []string{"ca", "host-7", "../outside"} {
		runCerts(exitFailure, "expected an operator name", "add-operator", name)
	}
	runCerts(exitFailure, "cannot be renewed", "renew", "ca")
	runCerts(exitFailure, "unknown command", "revoke")

	files := certs.LocateFiles(directory, "host-1")
	_, httpAddress, _ := startSingleHost(t, "--tls-ca="+files.CA, "--tls-cert="+files.Certificate, "--tls-key="+files.Key)
	var before, after []certificateSubject
	checkError(t, json.Unmarshal(runCerts(exitNeedsAttention, "host-1 expires", "list", "--json"), &before))
	runCerts(0, "operator.crt", "renew")
	checkError(t, json.Unmarshal(runCerts(0, "", "list", "--json"), &after))
	renewedExpiry := after[1].ExpiresAt
	for i := 1; i < len(after); i++ { // the authority is first, and must not change
		after[i].ExpiresAt = before[i].ExpiresAt
	}
	if len(before) != 6 || !reflect.DeepEqual(before, after) {
		t.Fatalf("the renewal changed %+v to %+v", before, after)
	}

	tlsConfig, err := certs.LoadTLSConfig(certs.LocateFiles(directory, "on-call"))
	checkError(t, err)
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+httpAddress+"/v1/groups/1", nil)
	checkError(t, err)
	response, err := client.Do(request)
	checkError(t, err)
	checkError(t, response.Body.Close())
	expiry := response.TLS.PeerCertificates[0].NotAfter
	if response.StatusCode != http.StatusOK || !expiry.Equal(renewedExpiry) {
		t.Fatalf("the status is %d and the expiry %v, expected 200 and %v", response.StatusCode, expiry, renewedExpiry)
	}
}
