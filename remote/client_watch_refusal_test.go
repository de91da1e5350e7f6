package remote

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/access"
	"github.com/lorimer-scheduling/termraft/certs"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func TestWatchEndsIfItsCertificateDoesNotFit(t *testing.T) {
	issueConfig := func(t *testing.T, authority *certs.Authority, validity time.Duration) *tls.Config {
		keyPair, err := authority.IssueClient("worker", validity)
		require.NoError(t, err)
		config, err := authority.NewTLSConfig(keyPair)
		require.NoError(t, err)
		return config
	}
	for name, test := range map[string]struct {
		newConfig func(t *testing.T, own, other *certs.Authority) *tls.Config
		expected  error
	}{
		"valid":           {func(t *testing.T, own, _ *certs.Authority) *tls.Config { return issueConfig(t, own, 0) }, context.DeadlineExceeded},
		"other authority": {func(t *testing.T, _, other *certs.Authority) *tls.Config { return issueConfig(t, other, 0) }, access.ErrForbidden},
		"expired": {func(t *testing.T, own, _ *certs.Authority) *tls.Config {
			defer time.Sleep(2 * time.Second)
			return issueConfig(t, own, time.Second)
		}, access.ErrForbidden},
		"none": {func(t *testing.T, own, _ *certs.Authority) *tls.Config {
			config := issueConfig(t, own, 0)
			config.Certificates = nil
			return config
		}, access.ErrForbidden},
	} {
		t.Run(name, func(t *testing.T) {
			runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{
				HostCount: 1, ConfigureHost: func(config *termraft.Config) { config.ClusterID = socketClusterID },
			}, func(t *testing.T, c *watchCluster) {
				own, hostTLS := newAuthority(t)
				other, _ := newAuthority(t)
				listener, err := c.network.Listen("localhost:7201")
				require.NoError(t, err)
				serveListener(t, c.GetHost(1), ServerOptions{}, tls.NewListener(listener, hostTLS))
				client := c.newClient(ClientConfig{Seeds: []string{"localhost:7201"}, TLS: test.newConfig(t, own, other)})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := getWatchError(ctx, client, testGroup, allKeys); !errors.Is(err, test.expected) {
					t.Errorf("the watch has ended with %v, expected %v", err, test.expected)
				}
			})
		})
	}
}

func TestWatchEndsIfAMajorityBelongsToAnotherClusterAndTheRestIsUnreachable(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		other := startServedCluster(t, termrafttest.Config[*watchcheck.Machine]{NewStateMachine: watchcheck.NewMachine})
		client, result := c.newClient(ClientConfig{}, 1), make(chan error, 1)
		go func() { result <- getWatchError(t.Context(), client, testGroup, allKeys) }()
		c.findWatchedHost()
		other.network = c.network
		for _, host := range testHostIDs {
			c.serverStoppers[host]()
		}
		for _, host := range testHostIDs[:2] {
			if time.Sleep(time.Minute); len(result) > 0 {
				t.Fatalf("the watch has ended with %v before host %d was replaced", <-result, host)
			}
			other.serverStoppers[host]()
			other.startServer(host)
		}
		if time.Sleep(time.Minute); len(result) == 0 {
			t.Fatal("the watch still waits")
		}
		if err := <-result; !errors.Is(err, errOtherCluster) {
			t.Errorf("the watch has ended with %v, expected the refusal of the other cluster", err)
		}
	})
}

func TestWatchEndsOnlyIfAMajorityRefusesItsConnection(t *testing.T) {
	for _, firstHost := range testHostIDs {
		t.Run(fmt.Sprint("host ", firstHost), func(t *testing.T) {
			runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
				client, result := c.newClient(ClientConfig{}, 1), make(chan error, 1)
				go func() { result <- getWatchError(t.Context(), client, testGroup, allKeys) }()
				c.findWatchedHost()
				for _, host := range testHostIDs {
					c.serverStoppers[host]()
				}
				c.options.Authorize = func(context.Context, net.Conn) error { return access.ErrForbidden }
				c.startServer(firstHost)
				if time.Sleep(2 * time.Minute); len(result) > 0 {
					t.Fatalf("the refusal of one host has ended the watch with %v", <-result)
				}
				c.startServer(firstHost%3 + 1)
				if time.Sleep(time.Minute); len(result) == 0 {
					t.Fatal("the watch still waits after the refusal of two hosts")
				}
				if err := <-result; !errors.Is(err, access.ErrForbidden) {
					t.Errorf("the watch has ended with %v, expected ErrForbidden", err)
				}
			})
		})
	}
}

func TestWatchOfARefusedClientEndsAlthoughMostHostsAreUnreachable(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		c.options.Authorize = func(context.Context, net.Conn) error { return access.ErrForbidden }
		for _, host := range testHostIDs {
			c.restartServer(host)
		}
		hosts, addresses := []termraft.HostID{1, 2, 3, 4, 5, 6, 7}, map[termraft.HostID]string{}
		for _, host := range hosts {
			addresses[host] = getServerAddress(host)
		}
		for field, client := range map[string]*Client{
			"Seeds": c.newClient(ClientConfig{}, hosts...), "Addresses": c.newClient(ClientConfig{Addresses: addresses}),
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			if err := getWatchError(ctx, client, testGroup, allKeys); !errors.Is(err, access.ErrForbidden) || ctx.Err() != nil {
				t.Errorf("with %s, the watch has ended with %v, expected ErrForbidden before its context's deadline", field, err)
			}
			cancel()
		}
	})
}
