package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

var (
	workingIP  = netip.MustParseAddr("127.0.0.1")
	silentIP   = netip.MustParseAddr("127.0.0.2")
	refusingIP = netip.MustParseAddr("127.0.0.3")
)

// newTestDialer returns a dialer without sockets, whose lookups take delay. getAnswer receives their number, from 1.
func newTestDialer(t *testing.T, delay time.Duration, getAnswer func(lookupNumber int64) ([]netip.Addr, error)) *Dialer {
	var lookupCount atomic.Int64
	d := &Dialer{
		Lookup: func(ctx context.Context, _ string) ([]netip.Addr, error) {
			select {
			case <-time.After(delay):
				return getAnswer(lookupCount.Add(1))
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		},
		connect: func(ctx context.Context, address string) (net.Conn, error) {
			switch netip.MustParseAddrPort(address).Addr() {
			case workingIP:
				conn, _ := net.Pipe()
				return conn, nil
			case refusingIP:
				return nil, syscall.ECONNREFUSED
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	}
	t.Cleanup(d.Close)
	return d
}

// expectDial dials with a timeout of 3 s.
func expectDial(t *testing.T, d *Dialer, expectedErr error, expectedTime time.Duration) (text string, isLookupError bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	start := time.Now()
	_, err := d.Dial(ctx, "peer.test:1")
	if elapsed := time.Since(start); !errors.Is(err, expectedErr) || elapsed != expectedTime {
		t.Fatalf("Dial returned %v after %v, expected %v after %v", err, elapsed, expectedErr, expectedTime)
	}
	if err == nil {
		return "", false
	}
	return err.Error(), IsLookupError(err)
}

func TestLookupOutlivesTheTimeoutOfItsDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDialer(t, 4*time.Second, func(int64) ([]netip.Addr, error) { return []netip.Addr{workingIP}, nil })
		text, isLookupError := expectDial(t, d, context.DeadlineExceeded, 3*time.Second)
		if !isLookupError || !strings.Contains(text, "lookup peer.test: no name server has answered within 3s") {
			t.Fatalf("error %q does not name the lookup", text)
		}
		expectDial(t, d, nil, time.Second)
		expectDial(t, d, nil, slowLookupDelay)
		expectDial(t, d, nil, 0)
	})
}

func TestPreviousAnswerSurvivesAFailureButNotADeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		notFound := &net.DNSError{IsNotFound: true}
		d := newTestDialer(t, 0, func(lookupNumber int64) ([]netip.Addr, error) {
			switch lookupNumber {
			case 1:
				return []netip.Addr{workingIP}, nil
			case 2:
				return nil, &net.DNSError{IsTemporary: true}
			}
			return nil, notFound
		})
		expectDial(t, d, nil, 0)
		expectDial(t, d, nil, 0)
		expectDial(t, d, notFound, 0)
	})
}

func TestSilentAddressIsLookedUpAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDialer(t, 0, func(lookupNumber int64) ([]netip.Addr, error) {
			if lookupNumber < 3 {
				return []netip.Addr{silentIP}, nil
			}
			return []netip.Addr{workingIP}, nil
		})
		expectDial(t, d, nil, 2*fallbackDelay)
	})
}

// A host that has moved refuses connections until it has started.
func TestRefusalAtTheNewAddressEndsTheWaitForTheOldOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newTestDialer(t, 0, func(lookupNumber int64) ([]netip.Addr, error) {
			if lookupNumber == 1 {
				return []netip.Addr{silentIP}, nil
			}
			return []netip.Addr{refusingIP}, nil
		})
		expectDial(t, d, syscall.ECONNREFUSED, fallbackDelay)
	})
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newDialer := func(ips ...netip.Addr) *Dialer {
			return newTestDialer(t, 0, func(int64) ([]netip.Addr, error) { return ips, nil })
		}
		expectDial(t, newDialer(refusingIP, silentIP, workingIP), nil, fallbackDelay)
		expectDial(t, newDialer(refusingIP), syscall.ECONNREFUSED, 0)
		if text, isLookupError := expectDial(t, newDialer(silentIP), context.DeadlineExceeded, 3*time.Second); isLookupError {
			t.Fatalf("error %q of a silent address names the lookup", text)
		}
	})
}
