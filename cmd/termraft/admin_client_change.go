package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

const changeExitCodes = `Exit codes: 0 done, 1 error, 3 failed or pending in some group. Repeating it is safe.`

// groupSelection is the choice between --group and --all-groups.
type groupSelection struct {
	ids   []termraft.GroupID
	isAll bool
}

func addGroupFlag(command *cobra.Command, ids *[]termraft.GroupID, usage string) {
	command.Flags().VarP(newDecimalListValue(ids), "group", "g", usage)
	addCompletions(command, "group")
}

func (s *groupSelection) addTo(command *cobra.Command) {
	addGroupFlag(command, &s.ids, "group `IDs`, comma-separated")
	command.Flags().BoolVar(&s.isAll, "all-groups", false, "every applicable group on the hosts of --address")
	command.MarkFlagsOneRequired("group", "all-groups")
	command.MarkFlagsMutuallyExclusive("group", "all-groups")
}

// groupChange is one change, for the selected groups of the hosts of --address.
type groupChange struct {
	flags      *adminFlags
	selection  *groupSelection
	action     admin.Action
	parameters url.Values
	// joining is the host whose address every member needs, and leaving the host that need not be contacted.
	joining, leaving termraft.HostID
	newLeader        termraft.HostID
	shouldWait       bool
}

// changeReport is the output of a groupChange.
type changeReport struct {
	Results []*admin.ChangeResult `json:"results"`
	// UncontactedHosts may run groups that --all-groups has not reached.
	UncontactedHosts []termraft.HostID `json:"uncontacted_hosts,omitempty"`
}

func (c *groupChange) execute(command *cobra.Command) error {
	clients, err := c.flags.newClients()
	if err != nil {
		return err
	}
	statuses, errs := fetchStatuses(command.Context(), clients, newGroupQuery(c.selection.ids))
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	hostErr := c.checkHosts(command.Context(), clients[0], statuses)
	if err := errors.Join(hostErr, checkGroupsFound(statuses, c.selection.ids)); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	report := changeReport{Results: []*admin.ChangeResult{}}
	if c.selection.isAll {
		report.UncontactedHosts = c.listUncontactedHosts(statuses)
	}
	deadline := time.Now().Add(c.flags.timeout)
	err = c.sendRequests(command.Context(), clients, statuses, &report)
	err = errors.Join(err, c.flags.printResult(command, report, report.printText), report.checkFailures(err))
	if err == nil && c.shouldWait && c.selection.isAll && c.leaving != 0 {
		return cmp.Or(waitForCatalogMove(command, clients, c.leaving, deadline), report.checkPins(c.leaving))
	}
	return err
}

// checkPins returns an attentionError if no host has pinned the groups that the cluster could move to leaving.
func (r *changeReport) checkPins(leaving termraft.HostID) error {
	hasPinned := func(result *admin.ChangeResult) bool { return result.PinError == "" }
	if len(r.Results) == 0 || slices.ContainsFunc(r.Results, hasPinned) {
		return nil
	}
	return attentionError{fmt.Errorf("the groups are changed, but the cluster can move others to host %d; repeat the command: %s",
		leaving, sanitizeText(r.Results[0].PinError))}
}

// checkHosts refuses hosts of different clusters, a new member that one of the hosts could not reach, an unknown host,
// and a new leader that votes nowhere.
func (c *groupChange) checkHosts(ctx context.Context, client *adminClient, statuses []*admin.Status) error {
	if err := checkSameCluster(statuses); err != nil {
		return err
	}
	if err := c.checkJoiningAddress(ctx, client, statuses); err != nil {
		return err
	}
	if err := checkHostKnown(ctx, client, statuses, c.getExistingHost()); err != nil {
		return err
	}
	hasVoter := func(status *admin.Status) bool { return findHost(status, c.newLeader).VoterCount > 0 }
	if c.newLeader != 0 && c.selection.isAll && !slices.ContainsFunc(statuses, hasVoter) {
		return fmt.Errorf("host %d is not a voter in any group on the hosts of --address", c.newLeader)
	}
	return nil
}

// checkJoiningAddress asks the catalog if a host lacks the address of c.joining. In a large cluster, a host fetches an
// address only when it needs it.
func (c *groupChange) checkJoiningAddress(ctx context.Context, client *adminClient, statuses []*admin.Status) error {
	i := slices.IndexFunc(statuses, func(status *admin.Status) bool {
		return c.joining != 0 && c.joining != status.HostID && findHost(status, c.joining).Address == ""
	})
	if i < 0 {
		return nil
	}
	cluster, err := client.describeCluster(ctx)
	hasAddress := func(host termraft.ClusterHost) bool { return host.ID == c.joining && host.Address != "" }
	if err != nil || cluster.PartialReason == "" && slices.ContainsFunc(cluster.Hosts, hasAddress) {
		return err
	}
	return fmt.Errorf(`host %d has no address for host %d; start host %[2]d, or run `+
		`"termraft members set-address %[2]d HOST:PORT" for every host`, statuses[i].HostID, c.joining)
}

// getExistingHost returns the host that the change expects to be a current or former member, or zero.
func (c *groupChange) getExistingHost() termraft.HostID { return cmp.Or(c.leaving, c.newLeader) }

func (c *groupChange) listUncontactedHosts(statuses []*admin.Status) (ids []termraft.HostID) {
	for _, status := range statuses {
		for _, host := range status.Hosts {
			isHost := func(contacted *admin.Status) bool { return contacted.HostID == host.ID }
			if host.ID != c.joining && host.ID != c.leaving && !slices.ContainsFunc(statuses, isHost) {
				ids = append(ids, host.ID)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// sendRequests makes at most one request to each host in turn, for what the earlier hosts have left to do. A host
// changes the groups of a request concurrently.
func (c *groupChange) sendRequests(
	ctx context.Context, clients []*adminClient, statuses []*admin.Status, report *changeReport,
) error {
	deadline := time.Now().Add(c.flags.timeout)
	attempts := countReplicas(statuses)
	for i, client := range clients {
		groups := c.formatSelection(statuses[i], attempts)
		if groups == "" {
			continue
		}
		c.parameters.Set("groups", groups)
		result, err := client.runChange(ctx, c.action, c.parameters, max(time.Until(deadline), time.Second))
		var response *responseError
		if c.selection.isAll && errors.As(err, &response) && response.statusCode == http.StatusNotFound &&
			findHost(statuses[i], c.getExistingHost()).ID != c.getExistingHost() {
			continue // checkHosts has found that host elsewhere, and the groups of this one have confirmed that they lack it
		}
		if err != nil {
			return err
		}
		removeRetriedFailures(result, attempts)
		if c.selection.isAll || len(result.Succeeded) > 0 || len(result.Failures) > 0 {
			report.Results = append(report.Results, result)
		}
		if c.joining != 0 || c.getExistingHost() != 0 { // other actions, such as a snapshot, concern each replica
			report.removeRedundantFailures()
		}
	}
	return nil
}

// removeRedundantFailures removes the failures of the groups in which another host has committed the change, or may
// have. With --all-groups, a replica that is cut off, or has yet to learn of that change, attempts it too.
func (r *changeReport) removeRedundantFailures() {
	mayHaveChanged := map[termraft.GroupID]bool{}
	for _, result := range r.Results {
		for _, id := range slices.Concat(result.Succeeded, result.Unchanged) {
			mayHaveChanged[id] = true
		}
		for _, failure := range result.Failures {
			for _, id := range failure.Groups {
				mayHaveChanged[id] = mayHaveChanged[id] || failure.Pending
			}
		}
	}
	for _, result := range r.Results {
		for i := range result.Failures {
			if failure := &result.Failures[i]; !failure.Pending {
				failure.Groups = slices.DeleteFunc(failure.Groups, func(id termraft.GroupID) bool { return mayHaveChanged[id] })
			}
		}
		result.Failures = slices.DeleteFunc(result.Failures, func(failure admin.Failure) bool { return len(failure.Groups) == 0 })
	}
}

// formatSelection returns the parameter "groups" for a host, or "" if it has nothing to do. attempts holds the number
// of hosts that may still be asked for each group of --group, and is decremented for the selected groups.
func (c *groupChange) formatSelection(status *admin.Status, attempts map[termraft.GroupID]int) string {
	if c.selection.isAll {
		return "all"
	}
	var ids []termraft.GroupID
	for _, group := range status.Groups {
		if attempts[group.ID] > 0 {
			attempts[group.ID]--
			ids = append(ids, group.ID)
		}
	}
	return joinValues(ids, ",")
}

// removeRetriedFailures removes from result the failed groups that a later host runs: that host can succeed where this
// one was removed or does not lead. Groups that have succeeded or are pending get no further attempt.
func removeRetriedFailures(result *admin.ChangeResult, attempts map[termraft.GroupID]int) {
	for _, id := range result.Succeeded {
		delete(attempts, id)
	}
	finalFailures := []admin.Failure{}
	for _, failure := range result.Failures {
		if failure.Pending {
			for _, id := range failure.Groups {
				delete(attempts, id)
			}
		}
		failure.Groups = slices.DeleteFunc(failure.Groups, func(id termraft.GroupID) bool { return attempts[id] > 0 })
		if len(failure.Groups) > 0 {
			finalFailures = append(finalFailures, failure)
		}
	}
	result.Failures = finalFailures
}

func (r *changeReport) printText(output *strings.Builder) {
	for _, result := range r.Results {
		if count := len(result.Pinned); count > 0 {
			fmt.Fprintf(output, "Pinned %s, which the cluster no longer repairs or balances. "+
				"\"termraft groups manage\" reverts that.\n", formatGroups(result.Pinned, count))
		}
		prefix := fmt.Sprintf("host %d: %s", result.HostID, result.Action)
		if count := len(result.Succeeded); count > 0 {
			fmt.Fprintf(output, "%s succeeded in %s\n", prefix, formatGroups(result.Succeeded, count))
		} else if len(result.Failures) == 0 {
			fmt.Fprintf(output, "%s applies to no further group\n", prefix)
		}
		if count := len(result.SingleVoter); count > 0 {
			fmt.Fprintf(output, "WARNING Only one voter is left in %s. Such a group stops with its host, "+
				"and loses its data with that disk.\n", formatGroups(result.SingleVoter, count))
		}
		for _, failure := range result.Failures {
			verdict := "failed"
			if failure.Pending {
				verdict = "is pending"
			}
			fmt.Fprintf(output, "%s %s in %s: %s\n",
				prefix, verdict, formatGroups(failure.Groups, len(failure.Groups)), sanitizeText(failure.Error))
		}
	}
	if count := len(r.UncontactedHosts); count > 0 {
		fmt.Fprintf(output, "Not in --address: hosts %s. Groups that only they run are unchanged.\n",
			formatIDs(r.UncontactedHosts, count))
	}
}

// checkFailures returns an attentionError for failed groups, unless requestErr decides the exit code.
func (r *changeReport) checkFailures(requestErr error) error {
	hasFailures := func(result *admin.ChangeResult) bool { return len(result.Failures) > 0 }
	if requestErr == nil && slices.ContainsFunc(r.Results, hasFailures) {
		return attentionError{errors.New("the change has not completed in every group")}
	}
	return nil
}

func formatGroups(sample []termraft.GroupID, totalCount int) string {
	if totalCount == 1 {
		return "group " + formatIDs(sample, 1)
	}
	return fmt.Sprintf("%d groups (%s)", totalCount, formatIDs(sample, totalCount))
}
