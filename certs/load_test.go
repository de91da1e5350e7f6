package certs_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/transport/trust/trusttest"
)

func expectLoadError(t *testing.T, files certs.Files, cause string) {
	t.Helper()
	if _, err := certs.LoadTLSConfig(files); err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("LoadTLSConfig returned %v, expected an error that contains %q", err, cause)
	}
}

func TestUnusableCertificateIsRefusedAtLoadAndReload(t *testing.T) {
	directory := t.TempDir()
	files := certs.LocateFiles(directory, "host")
	authority := requireValue(certs.NewAuthority("test", 0))
	checkError(authority.WriteFiles(directory))
	checkError(requireValue(authority.IssueHost(1, certs.Options{})).WriteFiles(directory, "host"))
	config := loadConfig(directory, "host")
	expectReload := func(name string, keyPair certs.KeyPair, expected bool) {
		checkError(os.WriteFile(files.Certificate, keyPair.CertificatePEM, 0o600))
		checkError(os.WriteFile(files.Key, keyPair.KeyPEM, 0o600))
		isReloaded := !requireValue(config.GetCertificate(nil)).Leaf.Equal(config.Certificates[0].Leaf)
		if isReloaded != expected {
			t.Errorf("%s: reloaded = %v, expected %v", name, isReloaded, expected)
		}
	}
	for cause, keyPair := range trusttest.IssueUnusableCertificates(t, authority) {
		expectReload(cause, keyPair, false)
		expectLoadError(t, files, cause)
	}
	expectReload("another host", requireValue(authority.IssueHost(2, certs.Options{})), false)
	expectReload("client", requireValue(authority.IssueClient("operator", 0)), false)
	expectReload("renewed", requireValue(authority.IssueHost(1, certs.Options{})), true)
}

func TestByteOrderMarksAndCRLFChangeNothing(t *testing.T) {
	directory, authority := writeCluster(t)
	files := certs.LocateFiles(directory, "host")
	other := requireValue(certs.NewAuthority("other", 0))
	bundle := append(other.KeyPair().CertificatePEM, authority.KeyPair().CertificatePEM...)
	checkError(os.WriteFile(files.CA, bundle, 0o600))
	expected := loadConfig(directory, "host")
	replacer := strings.NewReplacer("-----BEGIN", "\uFEFF-----BEGIN", "\n", "\r\n")
	for _, path := range []string{files.CA, files.Certificate, files.Key} {
		checkError(os.WriteFile(path, []byte(replacer.Replace(string(requireValue(os.ReadFile(path))))), 0o600))
		if config, err := certs.LoadTLSConfig(files); err != nil || !config.RootCAs.Equal(expected.RootCAs) {
			t.Errorf("%s: the error is %v, expected none and the same roots", path, err)
		}
	}
}

func TestMalformedAuthorityInBundleIsRefused(t *testing.T) {
	directory, authority := writeCluster(t)
	files := certs.LocateFiles(directory, "host")
	valid := string(authority.KeyPair().CertificatePEM)
	for _, malformed := range []string{valid[:200] + "\n", " " + valid, strings.TrimSpace(valid) + valid} {
		checkError(os.WriteFile(files.CA, []byte(malformed+valid), 0o600))
		expectLoadError(t, files, "otherwise malformed")
	}
}

func TestOversizedFileIsRefused(t *testing.T) {
	for _, name := range []string{"ca.crt", "host.crt", "host.key"} {
		directory, _ := writeCluster(t)
		checkError(os.Truncate(filepath.Join(directory, name), 2<<20))
		expectLoadError(t, certs.LocateFiles(directory, "host"), name+" exceeds the limit")
	}
}
