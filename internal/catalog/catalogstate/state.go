package catalogstate

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/lorimer-scheduling/termraft/internal/fifo"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// State is the catalog's state machine. The agent reads it while an apply worker changes it.
type State struct {
	onChange func()
	mutex    sync.Mutex
	stateContent
	// groupsByHost holds the groups whose records concern each host, or once did. replicaCounts counts the records that
	// list each host as a member, and voterCounts those that list it as a voter. All follow from the records.
	groupsByHost               map[wire.HostID]map[wire.GroupID]bool
	replicaCounts, voterCounts map[wire.HostID]int
	recentChanges              recentChanges
	// hostsByGroup is the inverse of groupsByHost.
	hostsByGroup map[wire.GroupID][]wire.HostID
	// destroyedRecords holds the candidates of encodeDestroyedGroups, oldest first.
	destroyedRecords fifo.Queue[*GroupRecord]
	// destinationCount counts the hosts on which the planner may create a group.
	destinationCount int
	// hostIDs, which ascends, and HostSet hold the keys of Hosts. broadcastVersion is the highest of their records.
	hostIDs          []wire.HostID
	hostSet          HostSet
	broadcastVersion uint64
	// hostVersions holds a version from which each record of Hosts is unchanged. A record's own Version omits some changes.
	hostVersions map[wire.HostID]uint64
	// rules is that of the command which is being applied.
	rules       Versioning
	groupHashes groupHashes
}

// allHosts is the key in groupsByHost of the records that concern every host.
const allHosts wire.HostID = 0

// stateContent is the replicated part of a State.
type stateContent struct {
	Lineage uint64 `json:"lineage"`
	// Version counts the commands, and Epoch is its value at the last change that concerns all hosts.
	Version uint64 `json:"version"`
	Epoch   uint64 `json:"epoch"`
	// LeaderZonesEpoch is the last Epoch that has changed a LeaderPreference.
	LeaderZonesEpoch uint64 `json:"leader_zones_epoch,omitempty"`
	// IsCollectingHostReports says that a host which may store unknown groups has not reported, so that no group may be created.
	IsCollectingHostReports bool `json:"filling"`
	// RoundVersion is the Version at which the hosts last had to report again.
	RoundVersion       uint64                     `json:"round"`
	MinProtocolVersion uint64                     `json:"min_protocol"`
	Hosts              map[wire.HostID]HostRecord `json:"hosts"`
	// decodedGroups lacks most destroyed groups. findRecord and listRecords cover those too.
	decodedGroups map[wire.GroupID]*GroupRecord
	// encodedGroups holds the records that have left decodedGroups; see encodeDestroyedGroups.
	encodedGroups map[wire.GroupID]encodedRecord
	// PastMembers lists every host that has been a member of the catalog.
	PastMembers []wire.HostID `json:"past_members,omitempty"`
	// HasUnlistedGroups says that Groups may lack used ids, so that only a request creates a group.
	HasUnlistedGroups bool `json:"unlisted_groups,omitempty"`
}

// NewState returns an empty state, which calls onChange after each Apply and Restore.
func NewState(onChange func()) *State {
	s := &State{onChange: onChange}
	s.replaceContent(stateContent{Hosts: map[wire.HostID]HostRecord{}, decodedGroups: map[wire.GroupID]*GroupRecord{}})
	return s
}

// Apply implements apply.StateMachine.
func (s *State) Apply(_ wire.Position, data []byte) any {
	c, err := decodeCommand(data)
	if err != nil {
		panic(fmt.Errorf("decode catalog command: %w", err)) // halts this replica; skipping the entry would diverge
	}
	defer s.onChange()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.encodeDestroyedGroups(maxDecodedDestroyedCount)
	s.Version++
	s.selectRules(&c)
	s.rules = c.Versioning
	s.PastMembers = SortHosts(slices.Concat(s.PastMembers, c.CatalogHosts))
	s.HasUnlistedGroups = s.HasUnlistedGroups || c.HasUnlistedGroups && c.hasProtocol6Rules()
	if c.Import != nil {
		s.applyImport(c.Import)
	}
	if c.CatalogLineage > s.Lineage {
		s.beginLineage(&c)
	}
	for i := range c.Reports {
		s.applyReport(c.Host, &c.Reports[i])
		s.adoptRestoredLeaderZones(&c.Reports[i])
	}
	if c.Registration != nil {
		s.applyRegistration(c.Host, c.Registration)
	}
	if c.Registration != nil && c.hasProtocol5Rules() {
		s.awaitCondition(c.Host)
	}
	if c.Condition != nil && c.hasProtocol5Rules() {
		s.applyCondition(c.Host, c.Condition)
	}
	for i := range c.Actions {
		if s.allowsAction(&c.Actions[i]) {
			s.applyAction(&c, &c.Actions[i])
		}
	}
	if s.IsCollectingHostReports && len(ListAwaitedHosts(s.Hosts)) == 0 {
		s.IsCollectingHostReports = false
		s.destroyOmittedGroups()
		s.Epoch = s.Version
	}
	random := rand.New(rand.NewPCG(c.Random, s.Version))
	for _, enrollment := range c.Enrollments {
		s.applyEnrollment(enrollment, random)
	}
	return nil
}

func (s *State) applyAction(c *Command, a *Action) {
	switch a.Kind {
	case ActionCreate:
		s.requestGroup(a)
	case ActionDestroy:
		if record := s.getGroup(a.Group); a.matches(&record) {
			s.destroyGroup(record)
		}
	case ActionDeclareLost:
		if s.Hosts[a.Host].Version == a.Generation {
			s.declareHostLost(a.Host)
		}
	case ActionDecommission:
		if s.Hosts[a.Host].LeavingVersion <= a.Since {
			s.decommissionHost(a.Host, slices.Contains(c.CatalogHosts, a.Host))
		}
	case ActionVacate:
		if s.replicaCounts[a.Host] == 0 {
			s.setVacated(a.Host, true)
			s.setCordoned(a.Host, true)
		}
	case ActionPlace:
		s.placeGroup(a)
	case ActionSetLeaderZones:
		s.applyLeaderZones(a)
	case ActionConfirmRepair:
		s.confirmRepair(a.Since)
	case ActionRecommission:
		s.recommissionHost(a)
	case ActionSetAvailability:
		s.setAvailability(a.Host, a.Availability, a.Since)
	case ActionAssign:
		s.assignVoters(a)
	case ActionMove:
		s.recordMove(a)
	case ActionFinalizeUpgrade:
		s.raiseMinProtocolVersion()
	default:
		panic(fmt.Errorf("catalog action %q is unknown to this build", a.Kind))
	}
}

// Snapshot implements apply.StateMachine.
func (s *State) Snapshot() (io.WriterTo, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	content := s.stateContent
	content.Hosts = maps.Clone(s.Hosts)
	content.decodedGroups = maps.Clone(s.decodedGroups)
	content.encodedGroups = maps.Clone(s.encodedGroups)
	return &content, nil
}

// WriteTo implements io.WriterTo.
func (c *stateContent) WriteTo(writer io.Writer) (int64, error) {
	groups := c.listRecords()
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(snapshotContent{Header: EncodeJSON(c), Groups: groups}); err != nil {
		return 0, err
	}
	return buffer.WriteTo(writer)
}

// Restore implements apply.StateMachine.
func (s *State) Restore(reader io.Reader) error {
	var content stateContent
	var snapshot snapshotContent
	if err := gob.NewDecoder(reader).Decode(&snapshot); err != nil {
		return fmt.Errorf("decode catalog snapshot: %w", err)
	}
	if err := json.Unmarshal(snapshot.Header, &content); err != nil {
		return fmt.Errorf("decode the header of a catalog snapshot: %w", err)
	}
	content.decodedGroups = make(map[wire.GroupID]*GroupRecord, len(snapshot.Groups))
	for _, record := range snapshot.Groups {
		content.decodedGroups[record.ID] = record
	}
	defer s.onChange()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replaceContent(content)
	return nil
}

// replaceContent takes content, whose decodedGroups holds every record.
func (s *State) replaceContent(content stateContent) {
	s.stateContent = content
	s.encodedGroups, s.destroyedRecords = map[wire.GroupID]encodedRecord{}, fifo.Queue[*GroupRecord]{}
	s.groupHashes, s.recentChanges = groupHashes{}, recentChanges{baseVersion: s.Version}
	s.hostIDs = slices.Sorted(maps.Keys(s.Hosts))
	s.hostSet = NewHostSet(s.hostIDs)
	s.broadcastVersion, s.destinationCount = 0, 0
	s.hostVersions = make(map[wire.HostID]uint64, len(s.Hosts))
	for id, record := range s.Hosts {
		s.hostVersions[id] = s.Version
		s.destinationCount += countDestination(record)
		s.broadcastVersion = max(s.broadcastVersion, record.BroadcastVersion)
	}
	s.groupsByHost = map[wire.HostID]map[wire.GroupID]bool{}
	s.hostsByGroup = make(map[wire.GroupID][]wire.HostID, len(s.decodedGroups))
	s.replicaCounts = map[wire.HostID]int{}
	s.voterCounts = map[wire.HostID]int{}
	for _, record := range s.decodedGroups {
		s.indexGroup(record)
	}
	s.encodeDestroyedGroups(0)
}

// snapshotContent is encoded with gob, because a restart waits for it, and JSON takes 10 µs for each group. So the Go names
// of GroupRecord's fields are part of the disk format.
type snapshotContent struct {
	Header []byte // stateContent as JSON, which unlike gob encodes maps deterministically
	Groups []*GroupRecord
}
