package raft

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupCommands run once. A number among the arguments is a host.
var groupCommands = map[string]func(s *script, hosts []*scriptHost){
	// init voters=N [empty=N] [window=BYTES] [link-window=BYTES] [memory=BYTES] starts a new group. The first hosts
	// store a committed membership as entry 1, and the empty ones store nothing.
	"init": func(s *script, _ []*scriptHost) { s.createHosts() },
	// advance ms=N advances the clock, and runs no timer.
	"advance": func(s *script, _ []*scriptHost) {
		s.advanceClock(s.now + time.Duration(s.getNumber("ms"))*time.Millisecond)
	},
	// deliver FROM TO... [kind=NAME] and drop, with the same arguments, take messages in the order of sending.
	"deliver": func(s *script, hosts []*scriptHost) { s.deliverMessages(s.selectMessages(hosts)) },
	"drop":    func(s *script, hosts []*scriptHost) { s.selectMessages(hosts) },
	// settle HOST... runs these hosts until they are idle, cut off from the others.
	"settle": (*script).settleHosts,
	// elect HOST... is a timeout of the first host, an election timeout from now, followed by settle.
	"elect": func(s *script, hosts []*scriptHost) {
		s.advanceClock(s.now + time.Second)
		s.expireTimer(hosts[0])
		s.settleHosts(hosts)
		if !hosts[0].replica.IsLeader() {
			s.command.Fatalf(s.t, "host %d is not elected: %s", hosts[0].id, formatStatus(hosts[0].replica))
		}
	},
	// run HOST... ms=N [isolated=HOST] ticks and settles these hosts at each heartbeat interval. The isolated one only
	// ticks.
	"run": func(s *script, hosts []*scriptHost) {
		for end := s.now + time.Duration(s.getNumber("ms"))*time.Millisecond; s.now < end; s.settleHosts(hosts) {
			s.advanceClock(s.now + hosts[0].environment.GetHeartbeatInterval())
			for _, h := range s.hosts {
				if slices.Contains(hosts, h) || h.id == s.getHostID("isolated") {
					h.replica.Tick()
				}
			}
		}
	},
	// heartbeat HOST... is a tick of the first host, a heartbeat interval from now, followed by settle.
	"heartbeat": func(s *script, hosts []*scriptHost) {
		s.advanceClock(s.now + hosts[0].environment.GetHeartbeatInterval())
		hosts[0].replica.Tick()
		s.settleHosts(hosts)
	},
}

// hostCommands run for each host among the arguments.
var hostCommands = map[string]func(s *script, h *scriptHost){
	// expect NAME=VALUE... checks values of formatStatus and formatDetails, and "sent", the undelivered messages.
	"expect": (*script).checkExpectations,
	// set NAME=NUMBER... sets an input of the replica, or corrupts its state.
	"set": (*script).setFields,

	"timeout": (*script).expireTimer,
	"tick":    func(_ *script, h *scriptHost) { h.replica.Tick() },
	"notify":  func(_ *script, h *scriptHost) { h.replica.SendCommitNotices() },
	// suspect host=N reports that a peer has restarted or refuses connections.
	"suspect": func(s *script, h *scriptHost) {
		h.replica.HandleHostTermination(h.environment.GetLink(s.getHostID("host")))
	},

	// propose data=(TEXT,...) [from=HOST] appends commands, which another host may have forwarded.
	"propose": func(s *script, h *scriptHost) {
		for _, data := range s.getValues("data") {
			s.proposeEntry(h, &wire.Entry{Data: []byte(data)})
		}
	},
	// add host=N [replaces=N], remove host=N and promote propose membership changes.
	"add":     func(s *script, h *scriptHost) { s.proposeChange(h, wire.ChangeAdd) },
	"remove":  func(s *script, h *scriptHost) { s.proposeChange(h, wire.ChangeRemove) },
	"promote": func(s *script, h *scriptHost) { s.proposeChange(h, wire.ChangePromote) },
	// add-non-voter host=N proposes to add or demote a host.
	"add-non-voter": func(s *script, h *scriptHost) { s.proposeChange(h, wire.ChangeAddNonVoter) },
	"read": func(s *script, h *scriptHost) {
		h.replica.confirmedRead = ConfirmedRead{}
		h.replica.RequestRead(s.newRequestID())
	},
	"check-redundancy": func(s *script, h *scriptHost) {
		h.replica.confirmedRedundancy = wire.AttemptID{}
		h.replica.RequestRedundancyCheck(s.newRequestID())
	},
	"transfer":  func(s *script, h *scriptHost) { h.replica.RequestTransfer(s.getHostID("host")) },
	"step-down": func(_ *script, h *scriptHost) { h.replica.StepDown() },
	"resign":    func(_ *script, h *scriptHost) { h.replica.Resign() },
	// rebalance leaders=N gives the number of groups that the host leads.
	"rebalance": func(s *script, h *scriptHost) {
		h.replica.SetWeight(1)
		h.replica.OfferLeadership(func(weight, load int) bool { return load+2*weight <= s.getNumber("leaders") })
	},

	// write starts a write. sync completes it, or starts and completes one.
	"write":   func(_ *script, h *scriptHost) { h.startWrite() },
	"sync":    func(_ *script, h *scriptHost) { h.syncWrite() },
	"apply":   func(_ *script, h *scriptHost) { h.applyEntries() },
	"evict":   func(_ *script, h *scriptHost) { h.replica.Evict(h.replica.applied) },
	"compact": func(_ *script, h *scriptHost) { h.compactLog() },
	// read-log [fail] completes the leader's reads of evicted entries.
	"read-log": func(s *script, h *scriptHost) { h.readLog(s.command.HasArg("fail")) },
	// install completes the transfer of the offered snapshot.
	"install": func(s *script, h *scriptHost) {
		if h.replica.offer == nil {
			s.command.Fatalf(s.t, "host %d has no snapshot offer", h.id)
		}
		if offer := &h.replica.offer.Snapshot; h.replica.InstallSnapshot(offer) {
			h.installed = offer
		}
		h.replica.offer = nil
	},

	// crash restarts the host from its disk, wipe from an empty one, and rollback from the image of save-disk.
	"crash":     func(s *script, h *scriptHost) { s.restartHost(h, h.disk) },
	"wipe":      func(s *script, h *scriptHost) { s.restartHost(h, scriptDisk{}) },
	"rollback":  func(s *script, h *scriptHost) { s.restartHost(h, h.image) },
	"save-disk": func(_ *script, h *scriptHost) { h.image = h.disk },
	// replace-id is what a host does when it detects a rollback.
	"replace-id": func(_ *script, h *scriptHost) { h.replica.ReplaceID(false) },
	// restart-group stops and starts the replica within one run of its host.
	"restart-group": func(_ *script, h *scriptHost) {
		h.replica.Stop()
		h.replica.ReleaseMemory()
		h.replica.Start()
	},
}

func (s *script) runCommand() {
	var hosts []*scriptHost
	for _, argument := range s.command.CmdArgs {
		if id, err := strconv.Atoi(argument.Key); err == nil {
			hosts = append(hosts, s.hosts[id-1])
		}
	}
	if run := groupCommands[s.command.Cmd]; run != nil {
		run(s, hosts)
		return
	}
	run := hostCommands[s.command.Cmd]
	if run == nil || len(hosts) == 0 {
		s.command.Fatalf(s.t, "command %q is unknown, or names no host", s.command.Cmd)
	}
	for _, h := range hosts {
		run(s, h)
	}
}

func (s *script) getValues(key string) []string {
	for _, argument := range s.command.CmdArgs {
		if argument.Key == key {
			return argument.Vals
		}
	}
	return nil
}

// getNumber returns zero if the command has no argument key.
func (s *script) getNumber(key string) (number int) {
	if s.command.HasArg(key) {
		s.command.ScanArgs(s.t, key, &number)
	}
	return number
}

func (s *script) getHostID(key string) wire.HostID { return wire.HostID(s.getNumber(key)) }

func (s *script) newRequestID() wire.AttemptID {
	s.requestCount++
	return wire.AttemptID{Boot: 1, Sequence: s.requestCount}
}

func (s *script) createHosts() {
	const defaultBytes = 1 << 20
	s.limits = Limits{
		AppendBytes:      cmp.Or(s.getNumber("window"), defaultBytes),
		GroupWindowBytes: cmp.Or(s.getNumber("window"), defaultBytes),
		LinkWindowBytes:  cmp.Or(s.getNumber("link-window"), defaultBytes),
		MemoryBytes:      cmp.Or(s.getNumber("memory"), defaultBytes),
		FrameBytes:       defaultBytes,
	}
	membership := wire.Membership{Position: wire.Position{Index: 1, Term: 1}, Lineage: 1}
	for id := wire.HostID(1); id <= s.getHostID("voters"); id++ {
		membership.Voters = append(membership.Voters, wire.Member{Host: id, Replica: wire.ReplicaID(id)})
	}
	entries := []wire.Entry{{Index: 1, Term: 1, Kind: wire.EntryMembership, Data: membership.AppendTo(nil)}}
	disks := make([]scriptDisk, len(membership.Voters)+s.getNumber("empty"))
	for i, voter := range membership.Voters {
		disks[i] = scriptDisk{state: wire.HardState{Replica: voter.Replica, Term: 1}, entries: entries, commit: 1}
	}
	for i, disk := range disks {
		s.hosts = append(s.hosts, &scriptHost{id: wire.HostID(i + 1), usesBatches: s.usesBatches})
		s.restartHost(s.hosts[i], disk)
	}
}

func (s *script) restartHost(h *scriptHost, disk scriptDisk) {
	h.disk = disk
	h.restart(s.now, s.limits, s.random)
}

// selectMessages takes the messages from the first of hosts to the others. There must be at least one.
func (s *script) selectMessages(hosts []*scriptHost) []*scriptMessage {
	kinds := s.getValues("kind")
	messages := s.takeMessages(func(m *scriptMessage) bool {
		return m.from == hosts[0].id && slices.Contains(hosts[1:], s.hosts[m.to-1]) &&
			(kinds == nil || slices.Contains(kinds, m.getPlainKind()))
	})
	if len(messages) == 0 {
		s.command.Fatalf(s.t, "no message matches among %v", s.network)
	}
	return messages
}

func (s *script) proposeChange(h *scriptHost, kind wire.ChangeKind) {
	change := wire.MembershipChange{Kind: kind, Host: s.getHostID("host"), Replaces: s.getHostID("replaces")}
	s.proposeEntry(h, &wire.Entry{Kind: wire.EntryMembership, Data: change.AppendTo(nil)})
}

var rejectionNames = map[wire.RejectionReason]string{
	wire.RejectionRetry: "retry", wire.RejectionOverloaded: "overloaded", wire.RejectionInvalid: "invalid",
}

func (s *script) proposeEntry(h *scriptHost, entry *wire.Entry) {
	var from *Link
	if id := s.getHostID("from"); id != 0 {
		from = h.environment.GetLink(id)
	}
	entry.Origin = s.newRequestID()
	reason := h.replica.CheckAdmission(h.replica.GetTerm(), entry.Size())
	if reason == wire.RejectionNone {
		reason = h.replica.Propose(entry, from)
	}
	if reason != wire.RejectionNone {
		s.output = append(s.output, "rejected: "+rejectionNames[reason])
	}
}

func (s *script) checkExpectations(h *scriptHost) {
	sent := slices.DeleteFunc(slices.Clone(s.network), func(m *scriptMessage) bool { return m.from != h.id })
	actual := strings.Fields(formatStatus(h.replica) + " " + formatDetails(h.replica))
	actual = append(actual, "sent="+strconv.Itoa(len(sent)))
	for _, argument := range s.command.CmdArgs {
		if argument.Key == "sent" && s.usesBatches {
			continue // a commit report goes to every follower, and a notice only to one that waits
		}
		if _, err := strconv.Atoi(argument.Key); err != nil && !slices.Contains(actual, argument.String()) {
			s.command.Fatalf(s.t, "host %d has %v, expected %s", h.id, actual, argument)
		}
	}
}

func (s *script) setFields(h *scriptHost) {
	r := h.replica
	r.leaveFastPath()
	flags := map[string]*bool{
		"ineligible": &r.faults.HasJobFault, "apply-faulty": &r.faults.HasApplyFault,
		"disk-faulty": &h.environment.DiskFaulty,
	}
	numbers := map[string]*uint64{
		"repair": &r.repairIndex, "applied": &r.applied, "term": &r.state.Term, "commit": &r.commit,
	}
	for _, argument := range s.command.CmdArgs {
		switch key := argument.Key; {
		case flags[key] != nil:
			*flags[key] = s.getNumber(key) != 0
			if key == "disk-faulty" {
				h.environment.Priority = wire.PriorityIneligible * wire.Priority(s.getNumber(key))
			}
		case numbers[key] != nil:
			*numbers[key] = uint64(s.getNumber(key))
		case key == "draining":
			h.environment.Priority = wire.PriorityIneligible * wire.Priority(s.getNumber(key))
		case key == "memory":
			h.environment.Limits.MemoryBytes = s.getNumber(key)
		case key == "last":
			r.truncateLog(uint64(s.getNumber(key)))
		case len(argument.Vals) > 0:
			s.command.Fatalf(s.t, "field %q is unknown", key)
		}
	}
}
