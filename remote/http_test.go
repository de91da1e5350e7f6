package remote

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/watchcheck"
	"github.com/lorimer-scheduling/termraft/termrafttest"
)

func getHTTPAddress(host termraft.HostID) string { return fmt.Sprintf("http-%d:80", host) }

func publishHTTPAddress(config *termraft.Config) {
	config.Metadata[HTTPAddressKey] = getHTTPAddress(config.HostID)
}

type httpTester struct {
	t      *testing.T
	client *http.Client
}

func (c *servedCluster[M]) startHTTPServers() httpTester {
	for _, host := range c.GetHostIDs() {
		listener, err := c.network.Listen(getHTTPAddress(host))
		require.NoError(c.t, err)
		server, result := NewServer(c.GetHost(host), c.options), make(chan error, 1)
		go func() { result <- server.ServeHTTPClients(listener) }()
		c.t.Cleanup(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
			defer cancel()
			require.NoError(c.t, server.Shutdown(ctx), <-result)
		})
	}
	transport := &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return c.network.Dial(ctx, clientAddress, address)
	}}
	c.t.Cleanup(transport.CloseIdleConnections)
	return httpTester{c.t, &http.Client{Transport: transport}}
}

// openResponse takes the method and the path after /v1/groups/, and headers as NAME=VALUE.
func (h httpTester) openResponse(host termraft.HostID, requestLine, body string, headers ...string) (int, io.Reader) {
	h.t.Helper()
	method, path, _ := strings.Cut(requestLine, " ")
	request, err := http.NewRequestWithContext(h.t.Context(), method, "http://"+getHTTPAddress(host)+"/v1/groups/"+path, strings.NewReader(body))
	require.NoError(h.t, err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, "=")
		request.Header.Set(name, value)
	}
	response, err := h.client.Do(request) //nolint:bodyclose // the cleanup does
	require.NoError(h.t, err)
	h.t.Cleanup(func() { _ = response.Body.Close() })
	return response.StatusCode, response.Body
}

func (h httpTester) expectResponse(host termraft.HostID, requestLine, body string, expectedStatus int, expectedPart string, headers ...string) string {
	h.t.Helper()
	status, reader := h.openResponse(host, requestLine, body, headers...)
	content, err := io.ReadAll(reader)
	if err != nil || status != expectedStatus || !strings.Contains(string(content), expectedPart) {
		h.t.Errorf("%s has the response %d %q with error %v, expected %d with %q", requestLine, status, content, err, expectedStatus, expectedPart)
	}
	return string(content)
}

func TestHTTPCommandIsAppliedOnceOnAnyHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 4, VoterCount: 3, ConfigureHost: publishHTTPAddress})
		require.NoError(t, c.GetGroup(4, testGroup).Stop(t.Context()))
		time.Sleep(5 * time.Second)
		h := c.startHTTPServers()
		key := "Idempotency-Key=" + strings.Split(h.expectResponse(4, "POST 1/sessions", "", 200, "session"), `"`)[3]
		for _, host := range c.GetHostIDs() {
			h.expectResponse(host, "POST 1/propose", "a", 200, "1", key+"-1")
			h.expectResponse(host, "POST 1/read", "", 200, "1")
		}
		h.expectResponse(1, "POST 1/propose", "b", 409, "sequence_reused", key+"-1")
		h.expectResponse(1, "POST 1/propose", "error", 422, `"outcome":"committed"`, key+"-2")
		h.expectResponse(1, "POST 1/propose", "a", 409, "sequence_expired", key+"-1")
		h.expectResponse(1, "POST 1/propose", "a", 409, "session_evicted", "Idempotency-Key=7-1")
		h.expectResponse(1, "POST 1/propose", "a", 400, "SESSION-SEQUENCE", "Idempotency-Key=8e03978e")
		h.expectResponse(1, "POST 1/propose", "a", 400, "SESSION-SEQUENCE", "Idempotency-Key=")
		h.expectResponse(1, "POST 1/propose", strings.Repeat("x", MaxRequestBytes+1), 413, "too_large")
		h.expectResponse(1, "POST 1/propose", "c", 200, "3")
		h.expectResponse(2, "POST 1/read?min_index=1000", "", 400, "MinIndex")
		h.expectResponse(1, "POST 1/sessions?window=100000", "", 400, "invalid_request")
		h.expectResponse(1, "POST 9/read", "", 404, "group_not_found")
		h.expectResponse(1, "POST x/read", "", 400, "invalid_request")
		h.expectResponse(1, "GET 1/events?key=a", "", 400, "not_watchable")
		c.IsolateHost(1)
		h.expectResponse(1, "POST 1/read", "", 503, "unavailable")
		c.HealNetwork()
	})
}

func TestHTTPAppliesTheServersAuthorization(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 2}, func(_ *testing.T, c *watchCluster) {
		c.options.Authorize = func(_ context.Context, conn net.Conn) error {
			if conn.LocalAddr().String() == getHTTPAddress(2) {
				return errors.New("not on this host")
			}
			return nil
		}
		c.options.AuthorizeRequest = func(_ *Caller, request Request) error { return fmt.Errorf("no operation %d", request.Operation) }
		h := c.startHTTPServers()
		for requestLine, operation := range map[string]Operation{
			"POST 1/propose": OperationProposeIdempotent, "POST 1/read": OperationRead, "POST 1/sessions": OperationRegisterSession,
			"GET 1/events?prefix=": OperationWatch,
		} {
			h.expectResponse(1, requestLine, "", 403, fmt.Sprint("no operation ", operation))
			h.expectResponse(2, requestLine, "", 403, "not on this host")
		}
		h.expectResponse(1, "POST 1/propose", "", 403, "cross-origin", "Sec-Fetch-Site=cross-site")
	})
}

func TestHTTPWatchResumesOnAnotherHost(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{}, func(t *testing.T, c *watchCluster) {
		h := c.startHTTPServers()
		c.SetLeader(testGroup, 2)
		c.incrementKeys("a b")
		var lastID string
		// expectEvents reads until the end of the stream if expected is empty.
		expectEvents := func(lines *bufio.Scanner, expected string) {
			t.Helper()
			var actual string
			for (expected == "" || len(actual) < len(expected)) && lines.Scan() {
				if name, value, _ := strings.Cut(lines.Text(), ": "); name == "id" {
					lastID = value
				} else if name != "" {
					actual += value
				}
			}
			if actual != expected {
				t.Fatalf("the stream has %q, expected %q", actual, expected)
			}
		}
		openStream := func(host termraft.HostID) *bufio.Scanner {
			_, body := h.openResponse(host, "GET 1/events?prefix=a", "", "Last-Event-ID="+lastID)
			return bufio.NewScanner(body)
		}
		lines := openStream(1)
		expectEvents(lines, `reset{}state{"data":"1","key":"a"}synced{}`)
		c.incrementKeys("b ab")
		expectEvents(lines, `change{"data":"1","key":"ab"}`)
		c.IsolateHost(1)
		c.incrementKeys("a")
		isolatedAt := time.Now()
		if expectEvents(lines, ""); time.Since(isolatedAt) > 1800*time.Millisecond {
			t.Errorf("the stream of a replica that is cut off has ended after %v, expected at most 1.8s", time.Since(isolatedAt))
		}
		expectEvents(openStream(3), `change{"data":"2","key":"a"}`)
		lastID = "1-1-1-1"
		expectEvents(openStream(3), "reset{}")
		h.expectResponse(3, "GET 1/events?prefix=a", "", 400, "Last-Event-ID", "Last-Event-ID=7")
		h.expectResponse(3, "GET 1/events", "", 400, "prefix")
		c.HealNetwork()
	})
}

func TestHTTPFindsAGroupThatWasCreatedAfterADenial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{ConfigureHost: publishHTTPAddress})
		require.NoError(t, c.GetHost(1).DestroyGroup(t.Context(), testGroup))
		time.Sleep(5 * time.Second)
		h := c.startHTTPServers()
		h.expectResponse(3, "POST 1/read", "", 404, "group_not_found")
		c.createGroupAgain(1)
		h.expectResponse(1, "POST 1/propose", "a", 200, "1")
		h.expectResponse(3, "POST 1/read", "", 200, "1")
	})
}

func TestHTTPRefusesAnAmbiguousRequest(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		h := c.startHTTPServers()
		for requestLine, expected := range map[string]string{
			"GET 1/events?prefix=a/&prefix=b/":    "prefix is given 2 times",
			"GET 1/events?key=a&key=b":            "key is given 2 times",
			"GET 1/events?prefix=100%":            "invalid URL escape",
			"GET 1/events?prefix=a;b":             "semicolon",
			"POST 1/read?min_index=1&min_index=9": "min_index is given 2 times",
			"POST 1/sessions?window=8%":           "invalid URL escape",
		} {
			if status, _ := h.openResponse(1, requestLine, ""); status != http.StatusBadRequest {
				t.Fatalf("%s has the status %d, expected 400", requestLine, status)
			}
			h.expectResponse(1, requestLine, "", http.StatusBadRequest, expected)
		}
	})
}

func TestHTTPClosesAConnectionWhoseBodyStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t, termrafttest.Config[*commandList]{HostCount: 1})
		c.startHTTPServers()
		for _, path := range []string{"1/sessions", "1/unknown", "x/read"} {
			conn, err := c.network.Dial(t.Context(), clientAddress, getHTTPAddress(1))
			require.NoError(t, err)
			_, err = fmt.Fprintf(conn, "POST /v1/groups/%s HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n", path)
			require.NoError(t, err, conn.SetReadDeadline(time.Now().Add(httpTransferTimeout+time.Second)))
			if _, err := io.ReadAll(conn); err != nil {
				t.Errorf("the connection of %s has ended with %v, expected the host to close it", path, err)
			}
			require.NoError(t, conn.Close())
		}
	})
}

func TestHTTPWatchOutlastsTheReadTimeout(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		_, body := c.startHTTPServers().openResponse(1, "GET 1/events?prefix=", "")
		go func() { _, _ = io.Copy(io.Discard, body) }()
		time.Sleep(2 * httpTransferTimeout)
		if count := c.GetHost(1).Stats().Watchers; count != 1 {
			t.Errorf("the host has %d watchers, expected 1", count)
		}
	})
}

func TestHeadOfEventsEndsAndDisablesProxyBuffers(t *testing.T) {
	runWatchTest(t, termrafttest.Config[*watchcheck.Machine]{HostCount: 1}, func(t *testing.T, c *watchCluster) {
		response, err := c.startHTTPServers().client.Head("http://" + getHTTPAddress(1) + "/v1/groups/1/events?prefix=")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		time.Sleep(time.Second)
		watcherCount, buffering := c.GetHost(1).Stats().Watchers, response.Header.Get("X-Accel-Buffering")
		if response.StatusCode != http.StatusOK || watcherCount != 0 || buffering != "no" {
			t.Errorf("HEAD has the status %d and X-Accel-Buffering %q, and leaves %d watchers; expected 200, no and 0", response.StatusCode, buffering, watcherCount)
		}
	})
}
