package host

import "github.com/lorimer-scheduling/termraft/internal/timing"

const (
	// duplicateCheckTimeout is less than the time that the transport allows for a handshake.
	duplicateCheckTimeout = timing.ET / 2
	// statusPollInterval is the period of a call that waits for the status of replicas, which reads each of their
	// views.
	statusPollInterval = timing.ET / 20
	// leaderContactTimeout is the time within which a leader reaches a member that it has just added. The catalog hears
	// of that later, so its record alone does not show that a group does not list this host.
	leaderContactTimeout = timing.ET
	// barrierSlotTimeout is the time for which a barrier of WaitReady keeps a further one from beginning.
	barrierSlotTimeout = timing.ET / 8
	// finalSnapshotTimeout bounds the wait for a snapshot when a replica stops. The log is complete without it.
	finalSnapshotTimeout = timing.ET / 2
	// pendingCallsTimeout is the time within which every call ends by itself.
	pendingCallsTimeout = 2 * timing.ET
	// finalWriteTimeout covers one sync on a working disk, and keeps a stalled one from delaying Close.
	finalWriteTimeout = timing.ET / 10
)
