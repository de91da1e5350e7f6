//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// drawUsedTerm sometimes moves the terms far ahead of the clock. From then on, every fork needs a higher UsedTerm.
func (s *disasterScenario) drawUsedTerm() {
	if s.usedTerm != 0 || s.random.IntN(3) == 0 {
		s.usedTerm = max(s.usedTerm, uint64(time.Now().UnixMicro())) + uint64(time.Hour.Microseconds())
	}
}

// runOffline runs operation on the directory of h until its crash, and reports whether it had returned nil by then.
func (c *cluster) runOffline(random *rand.Rand, h *host, rule string, operation node.OfflineOperation) bool {
	operation.SyncCount = drawElement(random, random.Int64N(4), random.Int64N(12), random.Int64N(24), math.MaxInt64)
	operation.LossRate = drawElement(random, 0, 1, 1, 0.5, 0.05)
	operation.SuccessPath = h.dataDirectory + "-success"
	c.abortOnError(os.RemoveAll(operation.SuccessPath))
	p, err := startProcess(node.Config{LinkDirectory: h.linkDirectory, Offline: &operation},
		h.dataDirectory+"-offline.log", func(err error) { c.reportDefect(rule, err) })
	if c.abortOnError(err); p == nil {
		return false
	}
	select {
	case <-p.Exited:
	case <-time.After(commandTimeout):
		c.reportDefect(rule, fmt.Errorf("host %d: %w", h.id, errUnresponsive))
		p.Kill()
	}
	_, err = os.Stat(operation.SuccessPath)
	moment := "during"
	if err == nil {
		moment = "just after"
	}
	c.recordFault(fmt.Sprintf("crash %s %s", moment, rule), h)
	return err == nil
}

// restoreHost offers a damaged backup, and then restores the intact ones into the same directory, often with crashes.
func (s *disasterScenario) restoreHost(random *rand.Rand, h *host, voters []termraft.HostID) {
	options := termraft.RestoreOptions{
		DataDir: h.dataDirectory, ClusterID: s.ClusterID, HostID: h.id, Voters: voters, UsedTerm: s.usedTerm, TrustClock: true,
	}
	var (
		contents [][]byte
		expected []termraft.GroupID
	)
	for _, b := range s.backups {
		contents = append(contents, b.content)
		if group := termraft.GroupID(b.fork.Group); voters != nil || slices.Contains(s.initialVoters[group], h.id) {
			expected = append(expected, group)
		}
	}
	s.abortOnError(os.RemoveAll(h.dataDirectory))
	damaged, index := slices.Clone(contents), random.IntN(len(contents))
	damaged[index] = damageBackup(random, contents[index])
	s.recordFault("damaged backup", h)
	s.reportFailure("damaged backup", checkBackupRefusal(options, damaged, index))
	for random.IntN(3) > 0 && s.ctx.Err() == nil {
		hasSucceeded := s.runOffline(random, h, "restore", node.OfflineOperation{Restore: &options, Backups: contents})
		s.reportFailure("restore", checkRestoredGroups(h.dataDirectory, expected, hasSucceeded))
		if hasSucceeded {
			return
		}
		s.abortOnError(os.RemoveAll(h.dataDirectory))
	}
	s.reportFailure("restore", node.RestoreBackups(options, contents))
}

// damageBackup returns a copy of content that is truncated, has a flipped bit, or lacks a range of bytes.
func damageBackup(random *rand.Rand, content []byte) []byte {
	damaged, distance := slices.Clone(content), random.IntN(min(len(content), 128))
	offset := drawElement(random, random.IntN(len(content)), distance, len(content)-1-distance)
	switch random.IntN(3) {
	case 0:
		return damaged[:offset]
	case 1:
		damaged[offset] ^= 1 << random.IntN(8)
		return damaged
	}
	return slices.Delete(damaged, offset, min(len(damaged), offset+1+random.IntN(blockBytes)))
}

// checkBackupRefusal verifies that backups[damagedIndex] is refused, and that the restore stores no group.
func checkBackupRefusal(options termraft.RestoreOptions, backups [][]byte, damagedIndex int) error {
	_, verifyErr := termraft.VerifyBackup(bytes.NewReader(backups[damagedIndex]))
	restoreErr := node.RestoreBackups(options, backups)
	if !errors.Is(verifyErr, termraft.ErrInvalidBackup) || !errors.Is(restoreErr, termraft.ErrInvalidBackup) {
		return fmt.Errorf("VerifyBackup and RestoreDataDir returned %q, expected ErrInvalidBackup from both",
			[]error{verifyErr, restoreErr})
	}
	return checkRestoredGroups(options.DataDir, nil, false)
}

// checkRestoredGroups verifies that directory holds the expected groups intact or, unless hasSucceeded, none.
func checkRestoredGroups(directory string, expected []termraft.GroupID, hasSucceeded bool) error {
	report, err := termraft.InspectDataDir(directory)
	var stored []termraft.GroupID
	for _, replica := range report.Replicas {
		stored, err = append(stored, replica.Group), errors.Join(err, parseError(replica.SnapshotError))
	}
	if len(stored) == 0 && !hasSucceeded {
		return nil
	}
	if !slices.Equal(stored, expected) || report.Condition != termraft.ConditionIntact {
		err = errors.Join(err, fmt.Errorf("%s holds the groups %v and is %s (%q), expected %v",
			directory, stored, report.Condition, report.Findings, expected))
	}
	return err
}

// recoverHost recovers the directory of h, often with crashes, after each of which it repeats the call.
func (s *disasterScenario) recoverHost(h *host, options termraft.RecoveryOptions) (termraft.RecoveryPlan, error) {
	plan, err := termraft.PlanRecovery(options)
	for hasSucceeded := false; err == nil && s.ctx.Err() == nil && (!hasSucceeded || s.random.IntN(3) == 0); {
		if s.random.IntN(3) > 0 {
			hasSucceeded = s.runOffline(s.random, h, "recover", node.OfflineOperation{Recovery: &options})
		} else {
			_, err = termraft.RecoverDataDir(options)
			hasSucceeded = true
		}
	}
	return plan, err
}
