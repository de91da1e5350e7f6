package catalog

import (
	"strings"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/catalog/catalogstate"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// parseHosts reads one word for each host, from host 1: its role (V for a voter, L for a learner, or -), its zone, and
// the flags s (silent), m (must leave), e (has no replicas) and w (awaited).
func parseHosts(text string) (membership wire.Membership, candidates []catalogstate.VoterCandidate) {
	for i, word := range strings.Fields(text) {
		host, flags := wire.HostID(i+1), word[2:]
		switch word[0] {
		case 'V':
			membership.Voters = append(membership.Voters, wire.Member{Host: host, Replica: 1})
		case 'L':
			membership.Learners = append(membership.Learners, wire.Learner{Host: host})
		}
		candidates = append(candidates, catalogstate.VoterCandidate{
			Host: host, Zone: word[1:2], IsSilent: strings.Contains(flags, "s"), MustLeave: strings.Contains(flags, "m"),
			HasReplicas: !strings.Contains(flags, "e"), IsActive: !strings.Contains(flags, "w"),
		})
	}
	return membership, candidates
}

func TestPlanVoterChange(t *testing.T) {
	addHost := func(host, replaces wire.HostID) *wire.MembershipChange {
		return &wire.MembershipChange{Kind: wire.ChangeAdd, Host: host, Replaces: replaces}
	}
	removeHost := func(host wire.HostID) *wire.MembershipChange {
		return &wire.MembershipChange{Kind: wire.ChangeRemove, Host: host}
	}
	for name, test := range map[string]struct {
		hosts    string
		expected *wire.MembershipChange
	}{
		"five voters suffice":                   {"V1 V1 V1 V1 V1 -1", nil},
		"grows into the least used zone":        {"V1 V2 -1 -3", addHost(4, 0)},
		"skips unsuitable hosts":                {"V1 -1s -1m -1e -1w", nil},
		"waits for a learner":                   {"V1 L1 -1", nil},
		"drops a silent learner":                {"V1 L1s -1", removeHost(2)},
		"drops a learner that must leave":       {"V1 L1m", removeHost(2)},
		"replaces a silent voter":               {"V1 V1s V1 V1 V1 -1", addHost(6, 2)},
		"replaces a voter that must leave":      {"V1m -1", addHost(2, 1)},
		"spreads over zones":                    {"V1 V1 V1 V2 V2 -3", addHost(6, 1)},
		"keeps an even spread":                  {"V1 V1 V2 V2 V3 -3", nil},
		"shrinks without a replacement":         {"V1 V1m V1", removeHost(2)},
		"keeps a silent voter with replicas":    {"V1 V1s V1", nil},
		"drops a silent voter without replicas": {"V1 V1se V1", removeHost(2)},
		"keeps its last voter":                  {"V1m", nil},
	} {
		membership, candidates := parseHosts(test.hosts)
		change, isDue := planVoterChange(&membership, candidates)
		if isDue != (test.expected != nil) || isDue && change != *test.expected {
			t.Errorf("%s: planVoterChange(%q) = %+v, %v; expected %+v", name, test.hosts, change, isDue, test.expected)
		}
	}
}
