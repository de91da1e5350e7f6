package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/lorimer-scheduling/termraft"
)

// AddressKey is the key in [termraft.Config].Metadata under which a host publishes the address of its Server, so that
// clients find it. If the host part is empty or unspecified, as in ":7201", that of the peer address is used.
const AddressKey = "remote_address"

// maxControlRequests bounds the goroutines of one Server's registrations and lookups.
const maxControlRequests = 4096

var errControlOverloaded = fmt.Errorf("%w: the host has %d registrations and lookups in flight",
	termraft.ErrOverloaded, maxControlRequests)

// controlRequest computes the data of a reply. If mayWait is false and it would block, it returns errMustWait.
type controlRequest func(mayWait bool) ([]byte, error)

var errMustWait = errors.New("the answer is not known yet")

// startControlRequest returns the reply to a lookup that the host can answer at once. Otherwise it returns nil, and runs
// the lookup or the registration on a goroutine, because their library calls block.
func (c *serverConnection) startControlRequest(request *wireRequest) (*wireReply, error) {
	run, err := c.server.parseControlRequest(request)
	if err != nil {
		return nil, err
	}
	reply := &wireReply{id: request.id, opcode: request.opcode, Reply: Reply{Outcome: termraft.Committed}}
	if reply.Value.Data, err = run(false); !errors.Is(err, errMustWait) {
		return reply, err
	}
	if !c.server.controlSlots.TryAcquire(1) {
		return nil, errControlOverloaded
	}
	c.inFlightCount.Add(1)
	c.set.startTask(func() {
		defer c.server.controlSlots.Release(1)
		var err error
		if reply.Value.Data, err = run(true); err != nil {
			reply.Reply = newFailure(termraft.NotLeader, err)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addReply(reply)
		c.startOutputTask()
	})
	return nil, nil
}

// parseControlRequest does not retain request.
func (s *Server) parseControlRequest(request *wireRequest) (controlRequest, error) {
	group := request.group
	if request.opcode == opcodeLocateGroup {
		return func(mayWait bool) ([]byte, error) { return s.locateGroup(group, mayWait) }, nil
	}
	argument, size := binary.Uvarint(request.data)
	if size <= 0 {
		return nil, fmt.Errorf("%w: operation %d has no argument", ErrInvalidRequest, request.opcode)
	}
	if request.opcode == opcodeResolveHost {
		host := termraft.HostID(argument)
		return func(mayWait bool) ([]byte, error) { return s.hostAddresses.getAnswer(host, mayWait) }, nil
	}
	obsoleteClient, _ := binary.Uvarint(request.data[size:]) // 0 if it is absent
	replica, err := s.findReplica(group)
	return func(mayWait bool) ([]byte, error) {
		if !mayWait {
			return nil, errMustWait
		}
		if obsoleteClient != 0 {
			if err := replica.Group.UnregisterClient(s.closed, termraft.ClientID(obsoleteClient)); err != nil {
				return nil, err
			}
		}
		client, err := replica.Group.RegisterClient(s.closed, int(min(argument, termraft.MaxClientWindow+1)))
		return binary.AppendUvarint(nil, uint64(client)), err
	}, err
}

// locateGroup returns the ids of the group's voters. A local replica that has a leader knows them without the catalog.
// Any other may have missed its own removal, and is used only if the catalog does not answer.
func (s *Server) locateGroup(id termraft.GroupID, mayWait bool) ([]byte, error) {
	var status termraft.Status
	if group, isRunning := s.host.Group(id); isRunning {
		status = group.Status()
	}
	var voters []byte
	for _, member := range status.Members {
		if member.Voter {
			voters = binary.AppendUvarint(voters, uint64(member.HostID))
		}
	}
	if len(voters) == 0 || status.Leader == 0 || status.Removed {
		recorded, err := s.groupLocations.getAnswer(id, mayWait)
		if len(voters) == 0 || !isCatalogSilent(err) || errors.Is(err, errMustWait) {
			return recorded, err
		}
	}
	return voters, nil
}

// fetchVoters asks the catalog for the voters of a group.
func (s *Server) fetchVoters(ctx context.Context, id termraft.GroupID) (voters []byte, err error) {
	location, err := s.host.LocateGroup(ctx, id)
	if errors.Is(err, termraft.ErrGroupNotFound) {
		return nil, fmt.Errorf("%w: %w", ErrGroupNotFound, err)
	}
	for _, voter := range location.Voters {
		voters = binary.AppendUvarint(voters, uint64(voter))
	}
	return voters, err
}

// fetchAddress asks the catalog for the address that host id has published.
func (s *Server) fetchAddress(ctx context.Context, id termraft.HostID) ([]byte, error) {
	return s.fetchPublishedAddress(ctx, id, AddressKey)
}

func (s *Server) fetchPublishedAddress(ctx context.Context, id termraft.HostID, key string) ([]byte, error) {
	record, err := s.host.DescribeHost(ctx, id)
	if err != nil {
		return nil, err
	}
	address, err := getPublishedAddress(&record, key)
	if err != nil {
		return nil, err
	}
	return []byte(address), nil
}

// isCatalogSilent reports whether a lookup has failed without showing that an earlier answer is wrong.
func isCatalogSilent(err error) bool {
	return err != nil && !errors.Is(err, ErrGroupNotFound) && !errors.Is(err, termraft.ErrHostNotFound)
}

func getPublishedAddress(record *termraft.ClusterHost, key string) (string, error) {
	address := record.Metadata[key]
	name, port, err := net.SplitHostPort(address)
	if err != nil || port == "0" {
		return "", fmt.Errorf("host %d has Config.Metadata[remote.%s] = %q, expected HOST:PORT", record.ID,
			map[string]string{AddressKey: "AddressKey", HTTPAddressKey: "HTTPAddressKey"}[key], address)
	}
	if ip, _ := netip.ParseAddr(name); name == "" || ip.IsUnspecified() {
		name, _, err = net.SplitHostPort(record.Address)
	}
	return net.JoinHostPort(name, port), err
}
