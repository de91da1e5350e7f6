// Package workload turns a scenario's arrivals into commands of the reference scheduler, sends them from a client
// process or from inside a host, and records both the requests and what each replica applies.
package workload

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"strconv"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

const (
	// requestIDBytes is the length of the request id at the start of each recorded payload.
	requestIDBytes = 8
	// workerCapacity is the number of concurrent tasks of each worker.
	workerCapacity = 64
	// ballastTaskPrefix starts the names of the tasks that hold the ballast. They are not recorded as requests.
	ballastTaskPrefix = "ballast-"
)

// GetHostID returns the library's id of the host with the given index.
func GetHostID(host int) termraft.HostID { return termraft.HostID(host + 1) }

// GetHostIndex is the inverse of GetHostID.
func GetHostIndex(id termraft.HostID) int { return int(id) - 1 }

// GetHostIDs applies GetHostID to each of hosts.
func GetHostIDs(hosts []int) []termraft.HostID {
	ids := make([]termraft.HostID, len(hosts))
	for index, host := range hosts {
		ids[index] = GetHostID(host)
	}
	return ids
}

// GetGroupID returns the library's id of the group with the given index.
func GetGroupID(group int) termraft.GroupID { return termraft.GroupID(group + 1) }

// GetGroupIndex is the inverse of GetGroupID.
func GetGroupIndex(id termraft.GroupID) int { return int(id) - 1 }

func formatTaskName(requestID uint64) string { return "t" + strconv.FormatUint(requestID, 36) }

// hashRequestID derives the request id of a command that has no payload. Counted ids never have bit 63 set.
func hashRequestID(data []byte) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write(data)
	return hash.Sum64() | 1<<63
}

// extractRequestID returns the id of the request that sent data, which decodes to command, or 0 if it is not recorded.
func extractRequestID(command *scheduler.Command, data []byte) uint64 {
	switch {
	case command.Kind == scheduler.FinishTask:
		return hashRequestID(data)
	case command.Kind == scheduler.RenewLease,
		command.Kind == scheduler.SubmitTask && !bytes.HasPrefix(command.Task, []byte(ballastTaskPrefix)):
		if len(command.Payload) >= requestIDBytes {
			return binary.LittleEndian.Uint64(command.Payload)
		}
	}
	return 0
}
