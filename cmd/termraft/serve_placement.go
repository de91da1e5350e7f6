package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/scheduler"
)

// initialHostsFileName names the file, in the data directory, with the ids over which the groups were first placed.
// Without it, replacing a host in --peers would shift the placement, and start groups of which this host is no member.
const initialHostsFileName = "initial-hosts.json"

// startGroups starts the groups that begin on this host, and those that it stores. New groups are managed ones.
func (s *servedHost) startGroups(hosts []termraft.HostID) (err error) {
	options := scheduler.Options{LeaseDuration: s.flags.leaseDuration, Logger: s.logger}
	options.ConfigureGroup = func(config *termraft.GroupConfig) { config.VoterCount = len(config.InitialVoters) }
	s.isJoining = s.flags.join || !slices.Contains(hosts, s.host.ID())
	s.service, err = scheduler.NewService(s.host, options)
	if err != nil {
		return err
	}
	initialVoters := map[termraft.GroupID][]termraft.HostID{}
	for _, id := range s.host.StoredGroups() {
		initialVoters[id] = nil
	}
	if s.initialHosts, err = readInitialHosts(s.flags.dataDirectory, hosts); err != nil {
		return err
	}
	placement := scheduler.NewRingPlacement(s.initialHosts, s.flags.replicaCount)
	for id := termraft.GroupID(1); id <= termraft.GroupID(s.flags.groupCount) && !s.isJoining; id++ {
		if voters := placement(id); slices.Contains(voters, s.host.ID()) {
			initialVoters[id] = voters
		}
	}
	for id, voters := range initialVoters {
		if _, err := s.service.StartGroup(id, voters); err != nil {
			return err
		}
	}
	s.groupsStarted.Store(true)
	return nil
}

// readInitialHosts returns the stored hosts of the placement, or those of --peers if the groups have yet to form.
func readInitialHosts(dataDirectory string, peers []termraft.HostID) (hosts []termraft.HostID, err error) {
	path := filepath.Join(dataDirectory, initialHostsFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return peers, nil
	} else if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &hosts); err != nil || len(hosts) == 0 || slices.Contains(hosts, 0) {
		return nil, fmt.Errorf("%s holds %.80q, expected a list of host IDs; delete it and pass --join", path, content)
	}
	return hosts, nil
}

// storeInitialHosts fixes the placement. It is called once the groups have formed, so that a mistake in --peers at the
// first start can be corrected.
func (s *servedHost) storeInitialHosts() {
	if s.isJoining {
		return
	}
	path := filepath.Join(s.flags.dataDirectory, initialHostsFileName)
	err := createFileAtomically(path, func(file io.Writer) error { return json.NewEncoder(file).Encode(s.initialHosts) })
	if err != nil && !errors.Is(err, os.ErrExist) {
		s.logger.Warn("the placement was not stored; pass --join if the IDs in --peers change", "error", err)
	}
}
