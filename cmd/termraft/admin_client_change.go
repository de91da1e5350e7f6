package main

import (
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
	ids   []uint
	isAll bool
}

func addGroupFlag(command *cobra.Command, ids *[]uint, usage string) {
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
	statuses, errs := fetchStatuses(command.Context(), clients, url.Values{"limit": {"0"}})
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if err := c.checkHosts(statuses); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	report := changeReport{Results: []*admin.ChangeResult{}}
	if c.selection.isAll {
		report.UncontactedHosts = c.listUncontactedHosts(statuses)
	}
	err = c.sendRequests(command.Context(), clients, &report)
	return errors.Join(err, c.flags.printResult(command, report, report.printText), report.checkFailures(err))
}

// checkHosts refuses hosts of different clusters, and a new member that one of the hosts could not reach.
func (c *groupChange) checkHosts(statuses []*admin.Status) error {
	for _, status := range statuses {
		if status.ClusterID != statuses[0].ClusterID {
			return fmt.Errorf("--address lists hosts of clusters %q and %q", statuses[0].ClusterID, status.ClusterID)
		}
		hasAddress := func(host admin.Host) bool { return host.ID == c.joining && host.Address != "" }
		if c.joining != 0 && c.joining != status.HostID && !slices.ContainsFunc(status.Hosts, hasAddress) {
			return fmt.Errorf(`host %d has no address for host %d; run "termraft members set-address %[2]d HOST:PORT" `+
				"for every host first", status.HostID, c.joining)
		}
	}
	return nil
}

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

// sendRequests calls the hosts in turn. With --all-groups each host finds what the earlier ones have left to do.
func (c *groupChange) sendRequests(ctx context.Context, clients []*adminClient, report *changeReport) error {
	deadline := time.Now().Add(c.flags.timeout)
	sendRequest := func(client *adminClient, groups string) (*admin.ChangeResult, error) {
		c.parameters.Set("groups", groups)
		return client.runChange(ctx, c.action, c.parameters, max(time.Until(deadline), time.Second))
	}
	if c.selection.isAll {
		for _, client := range clients {
			result, err := sendRequest(client, "all")
			if err != nil {
				return err
			}
			report.Results = append(report.Results, result)
		}
	}
	for _, id := range c.selection.ids {
		var result *admin.ChangeResult
		for _, client := range clients {
			attempt, err := sendRequest(client, fmt.Sprint(id))
			if answer, ok := errors.AsType[*responseError](err); ok && answer.statusCode == http.StatusNotFound {
				continue
			} else if err != nil {
				return err
			}
			// Another host can succeed where this one was removed or does not lead.
			if result = attempt; len(result.Failures) == 0 || result.Failures[0].Pending {
				break
			}
		}
		if result == nil {
			return newGroupNotFoundError(id)
		}
		report.Results = append(report.Results, result)
	}
	return nil
}

func (r *changeReport) printText(output *strings.Builder) {
	for _, result := range r.Results {
		prefix := fmt.Sprintf("host %d: %s", result.HostID, result.Action)
		if count := len(result.Succeeded); count > 0 {
			fmt.Fprintf(output, "%s succeeded in %s\n", prefix, formatGroups(result.Succeeded, count))
		} else if len(result.Failures) == 0 {
			fmt.Fprintf(output, "%s applies to no further group\n", prefix)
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
