package main

import (
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// createHostCertificates returns a certificate directory of cluster "test", and the TLS flags of its host 1.
func createHostCertificates(t *testing.T) (directory string, tlsArguments []string) {
	directory = t.TempDir()
	runOfflineCommand(t, 0, "", "certs", "create", "--dir="+directory, "--cluster-id=test", "--hosts=1")
	files := certs.LocateFiles(directory, "host-1")
	return directory, []string{"--tls-ca=" + files.CA, "--tls-cert=" + files.Certificate, "--tls-key=" + files.Key}
}

// startHostWithTLS runs and initializes a sole host, whose client ports listen on name.
func startHostWithTLS(
	t *testing.T, name string, tlsArguments []string, arguments ...string,
) (httpAddress, clientAddress string) {
	addresses := reserveAddresses(t)
	for index, address := range addresses {
		_, port, err := net.SplitHostPort(address)
		require.NoError(t, err)
		addresses[index] = net.JoinHostPort(name, port)
	}
	process := startBackgroundProcess(t, append(append([]string{
		"serve", "--id=1", "--peers=1=127.0.0.1:0", "--groups=1", "--data-dir=" + t.TempDir(), "--cluster-id=test",
		"--http-address=" + addresses[0], "--client-address=" + addresses[1], "--election-timeout=200ms",
	}, tlsArguments...), arguments...)...)
	runOfflineCommand(t, 0, "is initialized", append([]string{"init", "--address=" + addresses[0]}, tlsArguments...)...)
	process.waitForOutput("host 1 is ready")
	return addresses[0], addresses[1]
}

func TestRolesApplyWithTLSDespiteInsecureRemoteClients(t *testing.T) {
	t.Parallel()
	directory, tlsArguments := createHostCertificates(t)
	runOfflineCommand(t, 0, "", "certs", "add-monitor", "--dir="+directory, "monitor")
	_, clientAddress := startHostWithTLS(t, "127.0.0.1", tlsArguments, "--insecure-remote-clients")
	tlsConfig, err := certs.LoadTLSConfig(certs.LocateFiles(directory, "monitor"))
	require.NoError(t, err)
	client, err := scheduler.NewClient(scheduler.ClientConfig{
		Seeds: []string{clientAddress}, TLS: tlsConfig, RetryTimeout: 200 * time.Millisecond,
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	waitUntil(t, "the pipelined port answers", func() bool {
		err = client.SubmitTask(t.Context(), 1, "task", nil)
		return err == nil || errors.Is(err, access.ErrForbidden)
	})
	if err == nil {
		t.Fatal("a monitor has submitted a task, expected ErrForbidden")
	}
}

func TestServePublishesTheNamesOfItsClientPorts(t *testing.T) {
	t.Parallel()
	_, tlsArguments := createHostCertificates(t)
	httpAddress, clientAddress := startHostWithTLS(t, "localhost", tlsArguments)
	var hosts string
	waitUntil(t, "the catalog has the host's metadata", func() bool {
		arguments := append([]string{"hosts", "list", "--json", "--address=" + httpAddress}, tlsArguments...)
		hosts = string(runOfflineCommand(t, 0, "", arguments...))
		return strings.Contains(hosts, "https://")
	})
	if !strings.Contains(hosts, `"`+clientAddress+`"`) || !strings.Contains(hosts, "https://"+httpAddress) {
		t.Fatalf("the hosts are %s, expected the addresses %s and %s", hosts, clientAddress, httpAddress)
	}
}
