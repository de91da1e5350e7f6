package remote

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/testkit/require"
	"github.com/lorimer-scheduling/termraft/internal/testkit/testcluster"
)

// echoMachine has no state, and returns the first byte of each command and query as the code.
type echoMachine struct{}

func (echoMachine) Apply(entry termraft.Entry) any    { return Value{Code: entry.Data[0]} }
func (echoMachine) Query(query []byte) (Value, error) { return Value{Code: query[0]}, nil }
func (echoMachine) Snapshot() (io.WriterTo, error)    { return strings.NewReader(""), nil }
func (echoMachine) Restore(io.Reader) error           { return nil }

// startLoopbackCluster runs testGroup on three hosts with real sockets and files, and returns one seed.
func startLoopbackCluster(b *testing.B) (seed string) {
	cluster := testcluster.New(b, func(config *termraft.Config) { config.Metadata = map[string]string{AddressKey: seed} })
	for _, id := range testHostIDs {
		listener := testcluster.ListenOnLoopback(b)
		seed = listener.Addr().String()
		host := cluster.OpenHost(id)
		_, err := host.StartGroup(termraft.GroupConfig{
			ID: testGroup, InitialVoters: testHostIDs, StateMachine: echoMachine{},
		})
		require.NoError(b, err)
		go func() { _ = NewServer(host, ServerOptions{}).Serve(listener) }() // until the listener's cleanup
	}
	require.NoError(b, cluster.Hosts[1].InitCluster(b.Context()), cluster.Hosts[1].WaitReady(b.Context()))
	return seed
}

// BenchmarkRequests sends 128 bytes from one client to one group.
func BenchmarkRequests(b *testing.B) {
	client := newTestClient(b, ClientConfig{Seeds: []string{startLoopbackCluster(b)}})
	names := []string{OperationPropose: "once", OperationProposeIdempotent: "idempotent", OperationRead: "read"}
	for operation, name := range names {
		request := Request{Group: testGroup, Operation: Operation(operation), Data: []byte(strings.Repeat("a", 128))}
		for _, inFlightCount := range []int{1, 16, 256, 4096} {
			b.Run(fmt.Sprint(name, "/in-flight=", inFlightCount), func(b *testing.B) {
				slots := make(chan struct{}, inFlightCount)
				handleResponse := func(response Response) {
					if response.Value.Code != 'a' {
						b.Errorf("the reply is %+v, expected the code %d", response.Reply, 'a')
					}
					<-slots
				}
				for range b.N {
					slots <- struct{}{}
					client.Send(request, handleResponse)
				}
				for range inFlightCount {
					slots <- struct{}{}
				}
				b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "requests/s")
			})
		}
	}
}
