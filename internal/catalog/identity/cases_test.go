package identity

import (
	"fmt"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// joinOutcome is the relation of a process to a host of the cluster.
type joinOutcome string

const (
	outcomeKeepsIDs joinOutcome = "joins with its replica ids"
	outcomeNewIDs   joinOutcome = "joins with new replica ids"
	outcomeApart    joinOutcome = "has no connection"
	outcomeWaits    joinOutcome = "waits for an adoption"
)

type imageSet = map[wire.HostID]wire.HostState

// addressCase starts a subject and a member of the cluster, from the directories that newRegistryNetwork returns.
type addressCase struct {
	name string
	// evidence is what the hosts can observe.
	evidence string
	expected joinOutcome
	start    func(n *registryNetwork, images imageSet) (subject, member *registryProcess)
}

var seedsAtA, seedsAtB = formatPeers("a", 1, 2, 3), formatPeers("b", 1, 2, 3)

// startBesideSeeds starts host 4 with o beside the unchanged seeds.
func startBesideSeeds(o startOptions) func(*registryNetwork, imageSet) (subject, member *registryProcess) {
	return func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
		member = n.startHosts(images, "a", 1, 2, 3)
		return n.startHost(4, images[4], o), member
	}
}

// renameSeeds adopts the seeds, starts them at b1 to b3, and lets them have a leader. hasAlias keeps a1 to a3 valid.
func renameSeeds(n *registryNetwork, images imageSet, hasAlias bool) (last *registryProcess) {
	for host := wire.HostID(1); host <= 3; host++ {
		options := startOptions{address: seedsAtB[host], peers: seedsAtB}
		if hasAlias {
			options.alias = seedsAtA[host]
		}
		last = n.startHost(host, adoptImage(images[host]), options)
	}
	n.electLeader()
	return last
}

// startWithoutSeeds starts hosts 4 and 5 at their addresses, with Peers at which no host answers.
func startWithoutSeeds(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
	return n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtB}),
		n.startHost(5, images[5], startOptions{address: "a5", peers: seedsAtB})
}

// restartWithOverrides starts hosts 4 and 5 with peers. They listen at b4 and b5, announce a4 and a5, and get each other's
// listener by SetAddress. It then restarts them with seedsAtB.
func restartWithOverrides(peers map[wire.HostID]string) func(*registryNetwork, imageSet) (subject, member *registryProcess) {
	return func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
		n.startHost(4, images[4], startOptions{address: "b4", advertised: "a4", peers: peers}).SetAddress(5, "b5")
		n.startHost(5, images[5], startOptions{address: "b5", advertised: "a5", peers: peers}).SetAddress(4, "b4")
		images = n.stopHosts()
		return n.startHost(4, images[4], startOptions{address: "b4", advertised: "a4", peers: seedsAtB}),
			n.startHost(5, images[5], startOptions{address: "b5", advertised: "a5", peers: seedsAtB})
	}
}

var moveCases = []addressCase{
	{"the seeds change and are down", "a probe reaches it at its stored address", outcomeKeepsIDs, startWithoutSeeds},
	{"the seeds have aliases and are down after an upgrade", "a probe reaches it at its stored address", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			subject, member = startWithoutSeeds(n, images)
			subject.content.PeersHash, member.content.PeersHash = 0, 0 // earlier releases store none
			return startWithoutSeeds(n, n.stopHosts())
		}},
	{"the seeds change and are down, and the hosts have private routes", "a probe reaches it at an earlier override", outcomeKeepsIDs,
		restartWithOverrides(seedsAtA)},
	{"the seeds change and are down, and the running host lacks its address", "that host returns the probe", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "a", 5)
			delete(member.content.Peers, 4)
			return n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtB}), member
		}},
	{"a moved cluster's seeds change and are down", "a probe reaches it at its stored address", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "c", 1, 2, 3)
			images = n.stopHosts()
			return n.startHost(2, images[2], startOptions{address: "c2", peers: formatPeers("b", 1)}),
				n.startHost(3, images[3], startOptions{address: "c3", peers: formatPeers("b", 1)})
		}},
	{"restart", "nothing is new", outcomeKeepsIDs, startBesideSeeds(startOptions{address: "a4", peers: seedsAtA})},
	{"one host moves, or its image starts while it is down", "a new address", outcomeWaits,
		startBesideSeeds(startOptions{address: "b4", peers: seedsAtA})},
	{"one host is renamed", "a new address", outcomeWaits, startBesideSeeds(startOptions{address: "b4", peers: seedsAtA, alias: "a4"})},
	{"one host moves and rejoins", "the operator's decision", outcomeNewIDs,
		startBesideSeeds(startOptions{address: "b4", peers: seedsAtA, rejoins: true})},
	{"an earlier release has begun a move", "the ids are from before the stored address", outcomeWaits,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			moved := n.startHosts(images, "a", 4)
			moved.content.HasMoved, moved.content.Branch.IsPending = true, true
			images[4] = n.stopHosts()[4]
			return startBesideSeeds(startOptions{address: "a4", peers: seedsAtA})(n, images)
		}},
	{"one host moves and is adopted", "the operator's decision", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			images[4] = adoptImage(images[4])
			return startBesideSeeds(startOptions{address: "b4", peers: seedsAtA})(n, images)
		}},
	{"the seeds are renamed, and another host starts later", "it reaches them at their previous addresses", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			return renameSeeds(n, images, true), n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtA})
		}},
	{"the seeds are renamed in all Peers, and another host starts later", "each reaches the other at its previous address", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			return renameSeeds(n, images, true), n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtB})
		}},
	{"a moved cluster's seeds are renamed, and another host starts later", "each reaches the other at its previous address", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "c", 1, 2, 3, 4)
			images = n.stopHosts()
			for host, address := range formatPeers("c", 1, 2, 3) {
				subject = n.startHost(host, adoptImage(images[host]), startOptions{address: seedsAtB[host], peers: seedsAtB, alias: address})
			}
			n.electLeader()
			return subject, n.startHost(4, images[4], startOptions{address: "c4", peers: seedsAtB})
		}},
	{"two hosts swap addresses, and Peers lists both", "a new address", outcomeWaits,
		startBesideSeeds(startOptions{address: "a5", peers: map[wire.HostID]string{1: "a1", 4: "a5", 5: "a4"}})},
	{"a host, or its image, has the address of one that is down", "a new address", outcomeWaits,
		startBesideSeeds(startOptions{address: "a5", peers: seedsAtA})},
	{"all hosts move, and one starts later", "the operator's decision", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "b", 1, 2, 3)
			return n.startHost(4, adoptImage(images[4]), startOptions{address: "b4", peers: seedsAtB}), member
		}},
	{"all Peers change to private routes", "a peer reaches it at its unchanged address", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			for host, address := range seedsAtA {
				member, subject = subject, n.startHost(host, images[host], startOptions{
					address: address, peers: seedsAtB, alias: seedsAtB[host],
				})
			}
			return subject, member
		}},
	{"one host of a moved cluster moves again and rejoins", "the operator's decision", outcomeNewIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "b", 1, 2, 3, 4)
			images = n.stopHosts()
			member = n.startHosts(images, "b", 1, 2, 3)
			return n.startHost(4, images[4], startOptions{address: "c4", peers: seedsAtB, rejoins: true}), member
		}},
	{"a host is left behind by a move", "the others have had a leader without it", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "b", 1, 2, 3)
			return n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtB}), member
		}},
}

// startDrillBeforeMove runs a drill at c1 to c3, and the cluster itself at b1 to b3, from the same images. It returns the
// directory of the drill's host 3, and a member of the cluster, whose own host 3 has stopped.
func startDrillBeforeMove(n *registryNetwork, images imageSet) (image wire.HostState, member *registryProcess) {
	n.startHosts(images, "c", 1, 2, 3)
	image = n.stopHosts()[3]
	member = n.startHosts(images, "b", 1, 2, 3)
	n.stopHosts(n.listeners["b3"])
	return image, member
}

var copyCases = []addressCase{
	{"two hosts of a drill announce their originals' addresses, and get overrides", "no earlier address leads to them", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			subject, _ = restartWithOverrides(seedsAtB)(n, images)
			return subject, n.startHosts(images, "a", 1, 2, 3)
		}},
	{"a drill's host from an earlier release announces its original's address", "the returned probe misses it", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "a", 4).content.PeersHash = 0
			images[4] = n.stopHosts()[4]
			return startBesideSeeds(startOptions{address: "b4", advertised: "a4", peers: seedsAtB})(n, images)
		}},
	{"an image starts beside its original", "another process answers at the known address", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "a", 1, 2, 3, 4)
			return n.startHost(4, images[4], startOptions{address: "b4", peers: seedsAtA, rejoins: true}), member
		}},
	{"a drill has only new addresses", "its address and all its Peers are new", outcomeApart,
		startBesideSeeds(startOptions{address: "b4", peers: seedsAtB, rejoins: true})},
	{"a drill's host announces its original's address", "all its Peers are new", outcomeApart,
		startBesideSeeds(startOptions{address: "b4", advertised: "a4", peers: seedsAtB})},
	{"another host of a drill announces its original's address", "that address does not lead to it", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "a", 4, 1, 2)
			n.startHost(4, adoptImage(images[4]), startOptions{address: "b4", advertised: "a4", peers: seedsAtB})
			return n.startHost(3, adoptImage(images[3]), startOptions{address: "b3", peers: seedsAtB}), member
		}},
	{"a moved cluster's drill has a host with its original's address", "all its Peers are new", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "c", 1, 2, 3, 4)
			images = n.stopHosts()
			member = n.startHosts(images, "c", 1, 2, 3)
			return n.startHost(4, images[4], startOptions{address: "b4", advertised: "c4", peers: seedsAtB}), member
		}},
	{"an original dials a drill", "no peer reaches it at its previous addresses", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			return renameSeeds(n, images, false), n.startHost(4, images[4], startOptions{address: "a4", peers: seedsAtB})
		}},
	{"a drill is renamed, and gets the original's Peers", "it has had a leader among copies", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			n.startHosts(images, "b", 4, 1, 2, 3)
			images[4] = n.stopHosts()[4]
			return startBesideSeeds(startOptions{address: "c4", peers: seedsAtA, alias: "b4", rejoins: true})(n, images)
		}},
	{"an image from before a move of all hosts starts at a third address", "a new address", outcomeWaits,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "b", 1, 2)
			return n.startHost(3, images[3], startOptions{address: "c3", peers: formatPeers("b", 1, 2)}), member
		}},
	{"an image from before a move of all hosts replaces the moved directory", "a new address", outcomeWaits,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "b", 1, 2, 3)
			n.stopHosts(n.listeners["b3"])
			return n.startHost(3, images[3], startOptions{address: "b3", peers: seedsAtB}), member
		}},
	{"an adopted image from before a move of all hosts replaces the moved directory", "a peer has met another move of it", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			member = n.startHosts(images, "b", 1, 2, 3)
			n.stopHosts(n.listeners["b3"])
			return n.startHost(3, adoptImage(images[3]), startOptions{address: "b3", peers: seedsAtB}), member
		}},
	{"a drill from before a move gets the moved cluster's Peers", "a peer has met another move of it", outcomeApart,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			image, member := startDrillBeforeMove(n, images)
			return n.startHost(3, image, startOptions{address: "c3", peers: formatPeers("b", 1, 2)}), member
		}},
	{"a drill from before a move gets those Peers and a new address", "a new address", outcomeWaits,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			image, member := startDrillBeforeMove(n, images)
			return n.startHost(3, image, startOptions{address: "d3", peers: formatPeers("b", 1, 2)}), member
		}},
	{"a drill from before a move is adopted", "the operator's decision", outcomeKeepsIDs,
		func(n *registryNetwork, images imageSet) (subject, member *registryProcess) {
			image, member := startDrillBeforeMove(n, images)
			return n.startHost(3, adoptImage(image), startOptions{address: "c3", peers: formatPeers("b", 1, 2)}), member
		}},
}

// All rules for addresses must hold together, so a new rule needs its rows here. See journal/clones-and-copies.md.
func TestOutcomeOfEachMoveAndCopy(t *testing.T) {
	for kind, cases := range map[string][]addressCase{"move": moveCases, "copy": copyCases} {
		for _, c := range cases {
			t.Run(fmt.Sprint(kind, "/", c.name), func(t *testing.T) {
				n, images := newRegistryNetwork(t)
				subject, member := c.start(n, images)
				n.connectHosts()
				actual := getJoinOutcome(subject, member)
				if actual != c.expected || member.hasNewIDs {
					t.Fatalf("the subject %s, expected that it %s (%s); the member has new ids: %t", actual, c.expected, c.evidence, member.hasNewIDs)
				}
				n.electLeader()
				clear(subject.connected)
				if n.connectHosts(); getJoinOutcome(subject, member) != actual {
					t.Errorf("after an election the subject %s, expected that it still %s", getJoinOutcome(subject, member), actual)
				}
			})
		}
	}
}

func getJoinOutcome(subject, member *registryProcess) joinOutcome {
	switch {
	case len(subject.connected) == 0 && subject.GetAdoptionError() != nil:
		return outcomeWaits
	case !subject.connected[member]:
		return outcomeApart
	case subject.hasNewIDs:
		return outcomeNewIDs
	}
	return outcomeKeepsIDs
}
