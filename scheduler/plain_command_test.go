package scheduler

import (
	"context"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/knownissue"
	"github.com/lorimer-scheduling/termraft/remote"
)

// See journal/bugs/finalization-refuses-plain-commands.md. A minor release may refuse a client of the previous protocol, if the
// changelog has a step for it, which the user finds by the error's text.
func TestPlainCommandIsAcceptedOrHasAnUpgradeStep(t *testing.T) {
	const refusal = "needs a session or a lease clock"
	changelog, err := os.ReadFile("../CHANGELOG.md")
	checkError(t, err)
	synctest.Test(t, func(t *testing.T) {
		if err := sendPlainRegistration(t); err == nil || !strings.Contains(err.Error(), refusal) {
			checkError(t, err)
		} else if !strings.Contains(string(changelog), refusal) {
			t.Errorf("a registration with operation 0 has ended with %v, and the changelog has no step with %q", err, refusal)
		}
	})
}

// See journal/bugs/finalization-refuses-plain-commands.md.
func TestPlainCommandIsAcceptedAfterTheFinalization(t *testing.T) {
	knownissue.ExpectFailure(t, "needs a session or a lease clock", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { checkError(t, sendPlainRegistration(t)) })
	})
}

// sendPlainRegistration sends the request of release 0.4.0's protocol to a finalized cluster.
func sendPlainRegistration(t *testing.T) error {
	f := newLateCopyFixture(t)
	f.WaitUntil("the host knows the finalization", f.GetHost(1).IsUpgradeFinalized)
	client, err := remote.NewClient(remote.ClientConfig{
		Seeds: []string{memoryServerAddress},
		Dial: func(ctx context.Context, _ termraft.HostID, address string) (net.Conn, error) {
			return f.network.Dial(ctx, "plain-client", address)
		},
	})
	checkError(t, err)
	defer func() { checkError(t, client.Close()) }()
	request := remote.Request{Group: testGroup, Operation: remote.OperationProposeIdempotent, Data: AppendRegisterWorker(nil, "w", 1)}
	return client.Do(t.Context(), request).Err
}
