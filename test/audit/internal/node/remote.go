//go:build linux

package node

import (
	"context"
	"encoding/binary"
	"net"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/remote"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
)

// RemoteValue is the content of a remote.Value. A command has only a Count. Term is that of the last entry.
type RemoteValue struct{ Count, Digest, Term uint64 }

func (v RemoteValue) encodeValue() (remote.Value, error) {
	data, err := binary.Append(nil, binary.LittleEndian, v)
	return remote.Value{Data: data}, err
}

func (m *machine) Query([]byte) (remote.Value, error) {
	current := m.getState()
	return RemoteValue{current.Count, current.Digest, current.Term}.encodeValue()
}

// startRemoteServer serves the controller's remote clients until the process ends.
func (n *node) startRemoteServer() error {
	listener, err := net.Listen("tcp", n.RemoteAddress)
	if err != nil {
		return err
	}
	server := remote.NewServer(n.host, remote.ServerOptions{
		// The controller's clients have no certificate, even if the hosts use TLS. RemoteAddress is on loopback.
		Authorize: func(context.Context, net.Conn) error { return nil },
		EncodeResult: func(result termraft.Result) (remote.Value, error) {
			count, _ := result.Value.(uint64)
			return RemoteValue{Count: count}.encodeValue()
		},
	})
	go func() { panic(server.Serve(listener)) }()
	return nil
}

// DescribeRemoteReply returns the End event of a remote call.
func DescribeRemoteReply(call record.Event, reply remote.Reply) record.Event {
	var value RemoteValue
	_, _ = binary.Decode(reply.Value.Data, binary.LittleEndian, &value) // the checker rejects a missing value
	result := termraft.Result{Outcome: reply.Outcome, Index: reply.Index, Term: reply.Term, Value: value.Count}
	if call = addResult(call, result, reply.Err); call.Operation == record.RemoteRead {
		call.Count = value.Count
		call.Digest = value.Digest
		call.Term = value.Term
	}
	return call
}
