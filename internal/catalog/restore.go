package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/storage"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A restore is a creation in which no voter stores a first entry. Instead one of them stores the backup, and the others
// elect it and catch up. See journal/group-restore.md.

// RestoreRequest holds the arguments of Agent.RestoreGroup.
type RestoreRequest struct {
	Group  wire.GroupID
	Voters []wire.HostID // ascending
	// VoterCount makes the group managed, unless it is zero.
	VoterCount int
	// LeaderZones is dropped unless protocol version 6 is finalized.
	LeaderZones []string
	// MinTerm is the least first term of a new record. That of an interrupted restore need only exceed UsedTerm.
	MinTerm, UsedTerm uint64
	// SkippedHosts is that of Agent.CreateGroup.
	SkippedHosts []wire.HostID
}

// RestoreGroup begins the creation of a group whose log this host supplies, and returns its record. It also returns the
// record of an equal request of which no replica has reported an entry, so that an interrupted restore can finish.
func (a *Agent) RestoreGroup(request RestoreRequest) *Call {
	call := a.CreateGroup(request.Group, request.Voters, request.SkippedHosts...)
	call.query.AllHosts = true
	advanceCreation := call.handleAnswer
	var announcement survey
	call.handleAnswer = func(call *Call, received *catalogstate.Answer) {
		record := cmp.Or(catalogstate.FindGroup(received.Groups, request.Group), &absentRecord)
		if record.RestoringHost == a.self && record.Replicas != nil && slices.Equal(record.Voters, request.Voters) &&
			storage.HasTermJump(record.Term, request.UsedTerm) {
			call.Groups = []*catalogstate.GroupRecord{record}
			call.finish(a.checkFormerVoters(record.FormerVoters, request.Voters)) // an earlier release may have chosen them
		} else if err := a.checkRestorable(record, request.Voters); err != nil {
			call.finish(err)
		} else if !a.announceRestoredTerm(&announcement, request.MinTerm) {
			call.Err = errors.New("the hosts have not all received the first term of the group")
			call.nextAt = a.now + localPollInterval.ToDuration(a.config.ElectionTimeout)
		} else if advanceCreation(call, received); call.action != nil {
			call.action.Host = a.self
			call.action.VoterCount = request.VoterCount
			call.action.MinTerm = request.MinTerm
			if a.registry.IsProtocol6Finalized() {
				call.action.LeaderZones = request.LeaderZones
			}
		}
	}
	return call
}

// checkRestorable fails if a group with the id exists, or could still elect a leader.
func (a *Agent) checkRestorable(r *catalogstate.GroupRecord, voters []wire.HostID) error {
	if r.RestoringHost != 0 && r.Replicas != nil {
		return fmt.Errorf("%w: host %d has not finished its restore with the voters %v; if that was interrupted, repeat "+
			"it there or destroy the group by force", ErrGroupExists, r.RestoringHost, r.Voters)
	}
	if r.State == catalogstate.GroupCreated {
		return fmt.Errorf("%w; to replace it, first run `termraft groups destroy` (Host.DestroyGroup)", ErrGroupExists)
	}
	return a.checkFormerVoters(r.FormerVoters, voters)
}
