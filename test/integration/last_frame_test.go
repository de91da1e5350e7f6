package termraft_test

import "testing"

func TestSoleVoterReportsDamageToItsLastFrameAfterAPowerLoss(t *testing.T) {
	runCluster(t, options{hostCount: 1}, func(_ *testing.T, c *fixture) {
		payload := newPayload(0)
		c.Propose(1, payload)
		c.GetDisk(1).Crash(nil) // CrashHost alone may keep unsynced blocks
		c.CrashHost(1)
		c.flipBit(1, payload)
		c.StartHost(1)
		c.expectLog("the data directory may lack data that was durable", "damaged=true")
	})
}
