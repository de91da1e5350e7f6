package termraft_test

import (
	"io"
	"testing"
	"time"

	"github.com/lorimer-scheduling/termraft"
)

// slowHashMachine delays each hash, and adds restoreError to the checksum that it restores.
type slowHashMachine struct {
	machine
	restoreError uint64
}

func (m *slowHashMachine) HashState() uint64 {
	time.Sleep(electionTimeout / 4)
	return 1 + m.getState().Checksum
}

func (m *slowHashMachine) Restore(reader io.Reader) error {
	err := m.machine.Restore(reader)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.state.Checksum += m.restoreError
	return err
}

func (c *fixture) startHashedGroup(host hostID, stateMachine termraft.StateMachine) {
	config := termraft.GroupConfig{ID: databaseGroup, InitialVoters: c.GetHostIDs(), StateMachine: stateMachine}
	_, err := c.GetHost(host).StartGroup(config)
	requireNoError(c.t, err)
}

func TestWaitReadyWaitsForTheHashVerdict(t *testing.T) {
	runCases(t, options{}, map[string]uint64{"correct": 0, "faulty": 1}, func(t *testing.T, c *fixture, restoreError uint64) {
		for _, host := range c.GetHostIDs() {
			c.startHashedGroup(host, &slowHashMachine{})
		}
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, recoveryBound)))
		_, err := c.GetGroup(3, databaseGroup).Propose(t.Context(), newPayload(0))
		requireNoError(t, err)
		_, err = c.GetGroup(3, databaseGroup).Snapshot(t.Context())
		requireNoError(t, err)

		c.RestartHost(3)
		c.startHashedGroup(3, &slowHashMachine{restoreError: restoreError})
		err = c.GetHost(3).WaitReady(newTimeout(t, recoveryBound))
		if restoreError == 0 {
			requireNoError(t, err)
		} else {
			expectError(t, err, termraft.ErrDiverged)
		}
	})
}

func TestWaitReadyNeedsNoVerdictIfTooFewVotersComputeAHash(t *testing.T) {
	runCluster(t, options{}, func(t *testing.T, c *fixture) {
		for _, host := range c.GetHostIDs() {
			c.startHashedGroup(host, &machine{})
		}
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, recoveryBound)))
		c.RestartHost(3)
		c.startHashedGroup(3, &slowHashMachine{})
		requireNoError(t, c.GetHost(3).WaitReady(newTimeout(t, recoveryBound)))
	})
}

func TestWaitReadyNeedsNoVerdictOnTheOnlyMember(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(t *testing.T, c *fixture) {
		c.startHashedGroup(1, &slowHashMachine{})
		requireNoError(t, c.GetHost(1).WaitReady(newTimeout(t, recoveryBound)))
	})
}
