package main

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis/diagnosistest"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestOnlineCommandsUseTLS(t *testing.T) {
	t.Parallel()
	createFlags := func(directory, name string) []string {
		files := certs.LocateFiles(directory, name)
		return []string{"--tls-ca=" + files.CA, "--tls-cert=" + files.Certificate, "--tls-key=" + files.Key}
	}
	directory, otherDirectory := t.TempDir(), t.TempDir()
	for _, path := range []string{directory, otherDirectory} {
		runOfflineCommand(t, 0, "", "certs", "create", "--dir="+path, "--cluster-id=test", "--hosts=1")
	}
	_, address, _ := startSingleHost(t, createFlags(directory, "host-1")...)
	status := []string{"status", "--address=" + address}
	runOfflineCommand(t, 0, "healthy", append(status, createFlags(directory, "operator")...)...)
	runOfflineCommand(t, 1, "certificate", append(status, createFlags(otherDirectory, "operator")...)...)
	runOfflineCommand(t, 1, "HTTPS server", status...)
	runOfflineCommand(t, 1, "must be set together", append(status, "--tls-ca=ca.crt")...)
}

func TestBackupKeepsNoTruncatedFile(t *testing.T) {
	t.Parallel()
	var backup bytes.Buffer
	host := diagnosistest.StartSingleHost(t, termraft.Config{ClusterID: "test"}, 2)
	_, err := host.Backup(t.Context(), &backup, termraft.BackupOptions{})
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, _ = writer.Write(backup.Bytes()[:backup.Len()-1])
	}))
	defer server.Close()
	directory := t.TempDir()
	runOfflineCommand(t, 1, "verify backup", "backup", "--address="+server.URL, filepath.Join(directory, "file"))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Fatalf("the directory holds %v (error: %v), expected nothing", entries, err)
	}
}

func TestStatusPrintsNoControlCharacterOfHost(t *testing.T) {
	t.Parallel()
	const text = "\x1b[2Jtext"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(admin.Status{
			ClusterID: text, Problems: []admin.Problem{{Severity: admin.SeverityCritical, Summary: text, Detail: text}},
			Groups: []admin.Group{{ID: 1, Jobs: []admin.Job{{Name: text, Error: text}}}},
		})
	}))
	defer server.Close()
	output := string(runOfflineCommand(t, 3, "CRITICAL", "status", "--group=1", "--address="+server.URL))
	if strings.Contains(output, "\x1b") || strings.Count(output, "[2Jtext") != 5 {
		t.Fatalf("the output is %q, expected the text five times without its escape character", output)
	}
}
