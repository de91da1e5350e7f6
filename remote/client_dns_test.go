package remote

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
)

func TestErrorNamesAFailedLookup(t *testing.T) {
	for expected, lookUp := range map[string]func(context.Context, string) ([]netip.Addr, error){
		"no such host": func(_ context.Context, host string) ([]netip.Addr, error) {
			return nil, &net.DNSError{Name: host, Err: "no such host", IsNotFound: true}
		},
		"lookup seed.invalid": func(ctx context.Context, host string) ([]netip.Addr, error) {
			<-ctx.Done()
			return nil, &net.DNSError{Name: host, Err: "i/o timeout", IsTimeout: true}
		},
	} {
		for _, timeout := range []time.Duration{time.Second, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				client := newTestClient(t, ClientConfig{Seeds: []string{"seed.invalid:1"}})
				client.dialer.Lookup = lookUp
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				if _, err := client.Propose(ctx, testGroup, nil); err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("with a timeout of %v, the error is %v, expected it to contain %q", timeout, err, expected)
				}
				require.NoError(t, client.Close())
			})
		}
	}
}
