package loop

import (
	"errors"
	"fmt"

	"github.com/lorimer-scheduling/termraft/internal/raft"
)

var obstacleErrors = [...]error{
	raft.ObstacleLostMajority: errors.New("a majority of the voters has lost or copied its data; " +
		"adopt the copied directories, or recover the group from the remaining replicas"),
	raft.ObstacleUnaccepted: errors.New("this replica has lost or copied its data, " +
		"and the other voters elect no leader; " +
		"if a majority has, adopt the copied directories or recover the group"),
	raft.ObstacleEmpty: errors.New("this replica is empty, and no leader has contacted it; " +
		"the status of the replicas that have data says whether the group has lost its majority"),
	raft.ObstacleForeignLeader: errors.New("another host leads a different group with this id, " +
		"which was recovered or formed again without this host; this replica may have the only copy of its entries, " +
		"so save it with backup --allow-stale (BackupOptions.AllowStale) before you delete it to let it rejoin"),
	raft.ObstacleFormationMismatch: errors.New("another host was started with different InitialVoters for this group"),
	raft.ObstacleFormationVeto: errors.New("another host holds this group or its tombstone; " +
		"waiting for a leader to add this one; if none does, see the group's status on the other hosts"),
	raft.ObstacleDataLoss: errors.New("this host has lost data, which may have included this group, and does not " +
		"form it; restore a backup, or, if the group is new or may start empty, run accept-loss (AcceptDataLoss)"),
	raft.ObstacleTombstone: errors.New("this replica was deleted or has lost its entries, and no leader has said " +
		"whether it is a member; if no host has the group, stop starting it, restore a backup, " +
		"or let it start empty with accept-loss --tombstones (AcceptDataLoss)"),
}

// textError is an error that equals any other with the same text, so that an unchanged State compares as equal.
type textError string

func (e textError) Error() string { return string(e) }

// describeObstacle returns why p cannot get a leader, or nil.
func describeObstacle(p *raft.Replica) error {
	obstacle := p.GetObstacle()
	if obstacle != raft.ObstacleSilentHosts {
		return obstacleErrors[obstacle]
	}
	hosts, requiredCount := p.ListSilentHosts()
	return textError(fmt.Sprintf("the group may exist on hosts %v, and does not form until %d of them answer; "+
		"start or reconnect them, or, if they never held it, leave them out of Config.Peers (--peers) "+
		"or call Host.RemovePeerAddress", hosts, requiredCount))
}
