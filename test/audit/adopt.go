//go:build linux

package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/record"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// moveDirectories replaces every host's files by copies, and adopts them. The logs must continue without a fork.
// Sometimes the hosts first start on the copies, and must then serve nothing.
func (s *disasterScenario) moveDirectories() {
	if err := termraft.AdoptDataDir(s.hosts[0].dataDirectory); !errors.Is(err, vfs.ErrLocked) {
		s.reportDefect("adopt", errors.Join(fmt.Errorf("on a running host, expected %w", vfs.ErrLocked), err))
	}
	s.recordFault("move of all directories", s.hosts[0])
	runOnHosts(s.random, s.hosts, s.stopHost)
	runConcurrently(s.hosts, func(h *host) {
		files, err := captureImage(h.dataDirectory)
		s.abortOnError(errors.Join(err, files.RestoreFiles(false)))
	})
	if s.random.IntN(2) == 0 {
		start := record.GetTime()
		runOnHosts(s.random, s.hosts, func(random *rand.Rand, h *host) {
			s.recordDataLoss("start on a copy before its adoption", h, nil)
			s.restartHost(random, h)
		})
		time.Sleep(3 * s.ElectionTimeout)
		runOnHosts(s.random, s.hosts, s.stopHost)
		s.writeNoQuorum("P5 vote", start, s.hosts, s.getGroups()...)
	}
	runConcurrently(s.hosts, func(h *host) { s.reportFailure("adopt", termraft.AdoptDataDir(h.dataDirectory)) })
	s.resumeHosts(s.hosts)
}
