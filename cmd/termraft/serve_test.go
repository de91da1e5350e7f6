package main

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

func TestServeRefusesInvalidFlags(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--id=1":                           `"peers" not set`,
		"--id=1 --peers=127.0.0.1:0":       `--peers has the entry "127.0.0.1:0"`,
		"--id=1 --peers=1=127.0.0.1":       `--peers has the entry "1=127.0.0.1"`,
		"--id=1 --peers=1=:0,1=:0":         "lists host 1 twice",
		"--id=2 --peers=1=127.0.0.1:0":     "--id is 2",
		"--id=1 --peers=1=:0 --groups=0":   "--groups is 0",
		"--id=1 --peers=1=:0 --tls-ca=a":   "tls-key",
		"--id=1 --peers=1=:0 --replicas=0": "--replicas is 0",
	} {
		root := newRootCommand()
		root.SetArgs(append([]string{"serve", "--data-dir=" + t.TempDir()}, strings.Fields(arguments)...))
		root.SetErr(io.Discard)
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("serve %s gave the error %v, expected %s", arguments, err, expected)
		}
	}
}

// startSingleHost returns the process and the addresses of its HTTP and pipelined ports.
func startSingleHost(
	t *testing.T,
	tlsArguments ...string,
) (process *backgroundProcess, httpAddress, clientAddress string) {
	addresses := reserveAddresses(t)
	process = startBackgroundProcess(t, append([]string{
		"serve", "--id=1", "--peers=1=127.0.0.1:0", "--groups=2", "--data-dir=" + t.TempDir(), "--cluster-id=test",
		"--http-address=" + addresses[0], "--client-address=" + addresses[1], "--election-timeout=200ms",
	}, tlsArguments...)...)
	runOfflineCommand(t, 0, "is initialized", append([]string{"init", "--address=" + addresses[0]}, tlsArguments...)...)
	process.waitForOutput("host 1 is ready with 2 groups")
	return process, addresses[0], addresses[1]
}

func TestServeRefusesRebindingAndStopsOnSIGTERM(t *testing.T) {
	t.Parallel()
	process, httpAddress, _ := startSingleHost(t)
	url := "http://" + httpAddress + "/v1/groups/2/workers/w?lease_clock=0"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, nil)
	require.NoError(t, err)
	request.Host = "site.example"
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	if response.StatusCode != http.StatusForbidden {
		t.Fatalf("status is %d, expected 403", response.StatusCode)
	}
	expectResponse(t, http.DefaultClient, "GET", url, "", 404)
	require.NoError(t, process.Command.Process.Signal(syscall.SIGTERM))
	process.waitForExit(0)
}

func TestServeRequiresClientCertificateWithTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	authority, err := certs.NewAuthority("test", 0)
	require.NoError(t, err)
	hostKeys, hostErr := authority.IssueHost(1, certs.Options{})
	clientKeys, clientErr := authority.IssueClient("verified", 0)
	require.NoError(
		t,
		errors.Join(hostErr, clientErr, authority.WriteFiles(directory), hostKeys.WriteFiles(directory, "host")),
	)
	tlsConfig, err := authority.NewTLSConfig(clientKeys)
	require.NoError(t, err)
	files := certs.LocateFiles(directory, "host")
	_, httpAddress, clientAddress := startSingleHost(t,
		"--tls-ca="+files.CA, "--tls-cert="+files.Certificate, "--tls-key="+files.Key)

	anonymousConfig := tlsConfig.Clone()
	anonymousConfig.Certificates, anonymousConfig.GetClientCertificate = nil, nil
	for worker, config := range map[string]scheduler.ClientConfig{
		"verified":  {TLS: tlsConfig},
		"anonymous": {TLS: anonymousConfig, RetryTimeout: 100 * time.Millisecond},
		"plaintext": {RetryTimeout: 100 * time.Millisecond},
	} {
		config.Addresses = map[termraft.HostID]string{1: clientAddress}
		client, err := scheduler.NewClient(config)
		require.NoError(t, err)
		err = client.RegisterWorker(t.Context(), 1, worker, 1)
		require.NoError(t, client.Close())
		if (err == nil) != (worker == "verified") {
			t.Errorf("the %s client got the error %v", worker, err)
		}
	}
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}
	body := expectResponse(t, httpClient, "GET", "https://"+httpAddress+"/v1/groups/1", "", 200)
	if !strings.Contains(body, `"workers":1,`) {
		t.Fatalf("the group is %s, expected 1 worker", body)
	}
}

func TestServeJoinsGroupWhenAdded(t *testing.T) {
	t.Parallel()
	addresses := reserveAddresses(t)
	host, err := termraft.Open(termraft.Config{
		ClusterID: "test", HostID: 1, DataDir: t.TempDir(),
		Peers: map[termraft.HostID]string{1: addresses[0]},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, host.Close()) }()
	require.NoError(t, host.InitCluster(t.Context()))
	service, err := scheduler.NewService(host, scheduler.Options{})
	require.NoError(t, err)
	shard, err := service.StartGroup(1, []termraft.HostID{1})
	require.NoError(t, err)
	_, err = shard.Group.Propose(t.Context(), scheduler.AppendSubmitTask(nil, "task", nil))
	require.NoError(t, err)
	arguments := []string{
		"serve", "--id=2", "--join", "--peers=1=" + addresses[0] + ",2=" + addresses[1], "--cluster-id=test",
		"--data-dir=" + t.TempDir(), "--http-address=" + addresses[2], "--client-address=" + addresses[3],
	}
	process := startBackgroundProcess(t, arguments...)
	process.waitForOutput("ready with 0 groups")
	require.NoError(t, host.SetPeerAddress(2, addresses[1]))
	require.NoError(t, shard.Group.AddMember(t.Context(), 2))
	waitUntil(t, "host 2 is a voter", func() bool {
		members := shard.Group.Status().Members
		return len(members) == 2 && members[0].Voter && members[1].Voter
	})
	url := "http://" + addresses[2] + "/v1/groups/1/tasks/task?lease_clock=0"
	expectResponse(t, http.DefaultClient, "GET", url, "", 200)
	require.NoError(t, process.Command.Process.Signal(syscall.SIGTERM))
	process.waitForExit(0)
	startBackgroundProcess(t, arguments...).waitForOutput("ready with 1 groups")
	expectResponse(t, http.DefaultClient, "GET", url, "", 200)
}
