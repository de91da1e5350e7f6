package loop

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/raft"
	"github.com/lorimer-scheduling/termraft/internal/request"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

const lostMajorityAdvice = "start each host on the directory that it used last, and mount any missing volumes; " +
	"otherwise stop the hosts whose directories were copied or have new addresses, and run `termraft adopt --confirm` (AdoptDataDir) " +
	"on those; as the last resort, recover the group from the remaining replicas"

var errLeaderlessUnderLoad = errors.New("this replica waits for a leader to accept it, and its host is short of CPU time")

var leaderlessErrors = [...]error{
	raft.LeaderlessLostMajority: errors.New("a majority of the voters has lost or copied its data, has moved it to a new " +
		"address, or runs on other directories than those that last voted; " + lostMajorityAdvice),
	raft.LeaderlessUnaccepted: errors.New("this replica has lost or copied its data, has moved it to a new address, or " +
		"was replaced by another directory of its host, and the other voters elect no leader; start those; " +
		"if a majority is in this state, " + lostMajorityAdvice),
	raft.LeaderlessEmpty: errors.New("this replica is empty, and no leader has contacted it; " +
		"the status of the replicas that have data says whether the group has lost its majority"),
	raft.LeaderlessForeignLeader: errors.New("another host leads a different group with this id, " +
		"which was recovered or created again without this host; this replica may have the only copy of its entries, " +
		"so save it with backup --allow-stale (BackupOptions.AllowStale) before you delete it to let it rejoin"),
	raft.LeaderlessLostGroup: fmt.Errorf("%w; mount their volumes; only if those are lost for good, restore a backup or follow "+
		"\"Lost group\" in docs/recovery.md", request.ErrGroupLost),
	raft.LeaderlessHaltedVoters: errors.New("the group has no majority without its halted voters, " +
		"whose status gives the cause; save their data, " +
		"and recover the group from the hosts whose data you choose to keep"),
	raft.LeaderlessNotVoter: errors.New("this replica does not vote, and no leader has contacted it; " +
		"the status of the voters says whether the group has lost its majority"),
}

// getStatusError returns why r does not serve, or nil. It holds the order of all causes, the most specific first.
func (l *Loop) getStatusError(r *replica) error {
	var groupErr, hostErr, creationErr, lastErr error
	if r.raft.GetLeader() == 0 {
		reason := r.raft.GetLeaderlessReason()
		groupErr, hostErr = leaderlessErrors[reason], l.cluster.err
		if _, isSaturated := l.GetLoad(); isSaturated && reason == raft.LeaderlessUnaccepted {
			groupErr = errLeaderlessUnderLoad // that reason follows from a timeout alone
		}
		if hosts := l.peers.ListRestoreWitnesses(); len(hosts) > 0 && r.raft.IsLeaderOverdue() {
			groupErr = fmt.Errorf("this host was restored, and serves once every voter of its groups has answered; "+
				"start hosts %v on their restored directories; if such a directory was copied or has a new address, and is "+
				"the current one, stop its host and run `termraft adopt --confirm` (AdoptDataDir) first; if it is lost for good, "+
				"start its host on a new restore of the backup, and keep both that and any directory that it has used since; "+
				"return to that one only if the catalog has no majority and all groups of that host commit without it; "+
				"empty this host instead only if all its groups commit without it", hosts)
		} else if r.isSpareCopy() {
			groupErr = errSpareCopy
		} else if r.stored.heldDeletions != nil || r.raft.IsRetained() && (reason != raft.LeaderlessForeignLeader || r.id == wire.CatalogGroup) {
			groupErr = errLogRetained
		} else if reason == raft.LeaderlessNotVoter { // it names no cause
			groupErr, lastErr = nil, groupErr
		} else if r.raft.GetLastIndex() == 0 {
			creationErr = r.creationErr
		} else if r.raft.GetRecoveredPosition().Index != 0 || r.raft.IsRestoreUncompared() {
			groupErr = cmp.Or(r.creationErr, groupErr) // why the recovery or restore is unconfirmed
		}
	}
	return cmp.Or(l.config.AdoptionErr, l.getEligibilityError(r), r.getDisputeError(), groupErr, hostErr, creationErr, l.getDiskError(r), lastErr)
}
