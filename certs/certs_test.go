package certs_test

import (
	"crypto/tls"
	"errors"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/certs"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func requireValue[T any](value T, err error) T {
	checkError(err)
	return value
}

func getError[T any](_ T, err error) error { return err }

// writeCluster writes an authority and the files "host" and "client" to a new directory.
func writeCluster(t *testing.T) (string, *certs.Authority) {
	directory := filepath.Join(t.TempDir(), "certs")
	checkError(requireValue(certs.NewAuthority("prod/eu ü", 0)).WriteFiles(directory))
	authority := requireValue(certs.LoadAuthority(directory))
	options := certs.Options{Names: []string{"a.example", "192.0.2.1"}}
	checkError(requireValue(authority.IssueHost(1, options)).WriteFiles(directory, "host"))
	checkError(requireValue(authority.IssueClient("operator", 0)).WriteFiles(directory, "client"))
	return directory, authority
}

func loadConfig(directory, name string) *tls.Config {
	return requireValue(certs.LoadTLSConfig(certs.LocateFiles(directory, name)))
}

func TestHostCertificateNames(t *testing.T) {
	directory, _ := writeCluster(t)
	leaf := loadConfig(directory, "host").Certificates[0].Leaf
	for name, isValid := range map[string]bool{"a.example": true, "192.0.2.1": true, "::1": true, "b.example": false} {
		if err := leaf.VerifyHostname(name); (err == nil) != isValid {
			t.Errorf("VerifyHostname(%q) returned %v", name, err)
		}
	}
	if uri := leaf.URIs[0].String(); uri != "termraft://host/prod%2Feu%20%C3%BC/1" {
		t.Errorf("URI name is %s", uri)
	}
}

func TestWriteFilesIsPrivateAndNeverOverwrites(t *testing.T) {
	directory, authority := writeCluster(t)
	files := certs.LocateFiles(directory, "host")
	for _, path := range []string{directory, files.Key, filepath.Join(directory, "ca.key")} {
		if mode := requireValue(os.Stat(path)).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
	for _, removedPath := range []string{files.CA, files.Key} {
		checkError(os.Remove(removedPath))
		readFiles := func() string {
			key, _ := os.ReadFile(files.Key)
			return string(key) + string(requireValue(os.ReadFile(files.Certificate)))
		}
		before := readFiles()
		err := authority.KeyPair().WriteFiles(directory, "host")
		if !errors.Is(err, fs.ErrExist) || readFiles() != before {
			t.Errorf("WriteFiles returned %v, expected fs.ErrExist and unchanged files", err)
		}
	}
}

func TestHTTPSServerFollowsReplacedFiles(t *testing.T) {
	directory, _ := writeCluster(t)
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.TLS, server.Config.ErrorLog = loadConfig(directory, "host"), log.New(io.Discard, "", 0)
	server.StartTLS()
	defer server.Close()
	expectAccess := func(name string, config *tls.Config, expected bool) {
		t.Helper()
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		response, err := client.Get(server.URL)
		if err == nil {
			checkError(response.Body.Close())
		}
		if (err == nil) != expected {
			t.Fatalf("%s: request returned error %v, expected access: %v", name, err, expected)
		}
	}
	newDirectory, _ := writeCluster(t)
	oldClient, newClient := loadConfig(directory, "client"), loadConfig(newDirectory, "client")
	replaceFile := func(name string) {
		checkError(os.Rename(filepath.Join(newDirectory, name), filepath.Join(directory, name)))
	}
	expectAccess("no client certificate", &tls.Config{RootCAs: oldClient.RootCAs}, false)
	expectAccess("new client before the rotation", newClient, false)
	replaceFile("host.crt")
	expectAccess("old client while the key does not match", oldClient, true)
	replaceFile("host.key")
	expectAccess("old client while the bundle lacks the new leaf's authority", oldClient, true)
	replaceFile("ca.crt")
	expectAccess("old client against the new leaf", oldClient, false)
	expectAccess("new client after the rotation", newClient, true)
	oldClient.RootCAs = newClient.RootCAs
	expectAccess("certificate of the removed authority", oldClient, false)
}

func TestInvalidInputIsNamed(t *testing.T) {
	directory, authority := writeCluster(t)
	files, host := certs.LocateFiles(directory, "host"), requireValue(authority.IssueHost(1, certs.Options{}))
	keyAsCA, otherKey := files, files
	keyAsCA.CA, otherKey.Key = files.Key, certs.LocateFiles(directory, "client").Key
	for cause, err := range map[string]error{
		"clusterID is empty": getError(certs.NewAuthority("", 0)),
		"validity is -1s":    getError(certs.NewAuthority("test", -time.Second)),
		"hostID is 0":        getError(authority.IssueHost(0, certs.Options{})),
		`"a.example:80"`:     getError(authority.IssueHost(1, certs.Options{Names: []string{"a.example:80"}})),
		"name is empty":      getError(authority.IssueClient("", 0)),
		"roles is empty":     getError(authority.IssueClientWithRoles("a", 0)),
		`role is "host"`:     getError(authority.IssueClientWithRoles("1", 0, "host")),
		"is not a CA":        getError(certs.ParseAuthority(host)),
		"path separator":     host.WriteFiles(directory, "../host"),
		"missing.key":        getError(certs.LoadTLSConfig(certs.LocateFiles(directory, "missing"))),
		"no PEM certificate": getError(certs.LoadTLSConfig(keyAsCA)),
		"does not match":     getError(certs.LoadTLSConfig(otherKey)),
	} {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error is %v, expected one that contains %q", err, cause)
		}
	}
}

func TestCertificateNeverOutlivesAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := requireValue(certs.NewAuthority("test", time.Hour))
		config := requireValue(authority.NewTLSConfig(requireValue(authority.IssueClient("operator", 0))))
		if validity := time.Until(config.Certificates[0].Leaf.NotAfter); validity != time.Hour {
			t.Errorf("validity is %v, expected 1h", validity)
		}
		time.Sleep(2 * time.Hour)
		if _, err := authority.IssueClient("operator", 0); err == nil {
			t.Error("an expired authority issued a certificate")
		}
	})
}
