package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

type statusFlags struct {
	adminFlags
	groups     []termraft.GroupID
	waitFor    string
	isAllHosts bool
}

func newStatusCommand() *cobra.Command {
	var f statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Show what is unhealthy on running hosts, and their groups, leaders and lag",
		Long: `Show what is unhealthy on the hosts of --address and why, then their groups, leaders and lag.

A host reports what it knows. Only leaders know the state of the other members, so for the whole
cluster list every host, or pass --all-hosts.

"--wait ready" waits until every group that lists one of the hosts runs there, has caught up, and
votes unless it is a permanent non-voter. "--wait healthy" waits until the running groups and the
hosts report no problem. Both retry a host that is still starting.

Exit codes: 0 healthy, 1 error or no host answered, 3 a host is unhealthy or does not answer.
With "--wait ready", 0 means ready, and 3 means not ready within --timeout.`,
		Example: `  termraft status
  termraft status --address 127.0.0.1:7101,127.0.0.1:7102,127.0.0.1:7103
  termraft status --all-hosts
  termraft status --group 7 --json
  termraft status --address beta:7101 --wait ready --timeout 5m`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(command *cobra.Command, _ []string) error { return runStatus(command, &f) },
	}
	f.addTo(command, time.Minute)
	addGroupFlag(command, &f.groups, "also show the replicas and jobs of these group `IDs`")
	command.Flags().StringVar(&f.waitFor, "wait", "", "first wait for this `condition`: ready or healthy")
	command.Flags().BoolVar(&f.isAllHosts, "all-hosts", false, "ask every host that the catalog lists, at its published URL")
	addCompletions(command, "wait", "ready", "healthy")
	return command
}

// statusReport is the output of `termraft status`.
type statusReport struct {
	Healthy bool            `json:"healthy"`
	Hosts   []*admin.Status `json:"hosts"`
	// Errors has one message for each address that gave no status, and one if two clusters have the same id.
	Errors []string `json:"errors"`
}

func newStatusReport(statuses []*admin.Status, errs []error) *statusReport {
	report := &statusReport{Healthy: true, Hosts: []*admin.Status{}, Errors: []string{}}
	for i, status := range statuses {
		if errs[i] != nil {
			report.Errors = append(report.Errors, errs[i].Error())
		} else {
			report.Hosts = append(report.Hosts, status)
		}
		report.Healthy = report.Healthy && errs[i] == nil && status.Healthy
	}
	if err := checkSameIncarnation(report.Hosts); err != nil {
		report.Errors = append(report.Errors, err.Error())
		report.Healthy = false
	}
	return report
}

func runStatus(command *cobra.Command, flags *statusFlags) error {
	if !slices.Contains([]string{"", "ready", "healthy"}, flags.waitFor) {
		return fmt.Errorf("--wait is %q, expected ready or healthy", flags.waitFor)
	}
	var expectedIDs []termraft.HostID
	if flags.isAllHosts {
		var err error
		if expectedIDs, err = flags.discoverAddresses(command.Context()); err != nil {
			return fmt.Errorf("--all-hosts: %w", err)
		}
	}
	clients, err := flags.newClients()
	if err != nil {
		return err
	}
	ctx, deadline := command.Context(), time.Now().Add(flags.timeout)
	if flags.waitFor == "ready" {
		for _, client := range clients {
			err = errors.Join(err, client.waitForCheck(ctx, "ready", deadline))
		}
	}
	query := newGroupQuery(flags.groups)
	var report *statusReport
	var discoveryErr error
	pollUntil(ctx, deadline, func() bool {
		statuses, errs := fetchStatuses(ctx, clients, query)
		report, discoveryErr = newStatusReport(statuses, errs), checkDiscoveredHosts(statuses, expectedIDs)
		return report.Healthy || flags.waitFor != "healthy" || discoveryErr != nil
	})
	if discoveryErr != nil {
		return discoveryErr
	}
	if len(report.Hosts) == 0 {
		return errors.New(strings.Join(report.Errors, "\n"))
	}
	if flags.waitFor != "ready" && !report.Healthy {
		err = attentionError{errors.New("a host is unhealthy or does not answer")}
	}
	err = errors.Join(err, checkGroupsFound(report.Hosts, flags.groups))
	return errors.Join(flags.printResult(command, report, report.printText), err)
}

func (r *statusReport) printText(output *strings.Builder) {
	for _, message := range r.Errors {
		fmt.Fprintf(output, "CRITICAL %s\n\n", sanitizeText(message))
	}
	for _, severity := range []admin.Severity{admin.SeverityCritical, admin.SeverityWarning, admin.SeverityInfo} {
		printProblems(output, r.Hosts, severity)
	}
	fmt.Fprintln(output, "HOST\tCLUSTER\tSTATE\tGROUPS\tLEADS\tMAX LAG\tJOBS\tLOG MiB\tVERSION\tUNREACHABLE\tCATALOG")
	for _, status := range r.Hosts {
		fmt.Fprintf(output, "%d\t%s\t%s\t%d\t%d\t%d\t%s\t%d\t%d\t%s\t%s\n",
			status.HostID, sanitizeText(status.ClusterID), describeHostState(status), status.GroupCount,
			status.LeaderCount, status.MaxLag, formatJobCounts(status.Jobs), status.DiskBytes>>20, status.AppVersion,
			formatUnreachableHosts(status.Hosts), sanitizeText(status.Catalog.String()))
	}
	r.printReplicas(output)
}

// printProblems prints each problem once, with one line for each host that reports it.
func printProblems(output *strings.Builder, statuses []*admin.Status, severity admin.Severity) {
	var problems []admin.Problem
	linesBySummary := map[string]string{}
	for _, status := range statuses {
		for _, problem := range status.Problems {
			if problem.Severity != severity {
				continue
			}
			if linesBySummary[problem.Summary] == "" {
				problems = append(problems, problem)
			}
			line := fmt.Sprint("  on host ", status.HostID)
			if problem.GroupCount > 0 {
				line += ", " + formatGroups(problem.SampleGroups, problem.GroupCount)
			}
			if firstLine, _, _ := strings.Cut(problem.Detail, "\n"); firstLine != "" {
				line += ": " + sanitizeText(firstLine)
			}
			linesBySummary[problem.Summary] += line + "\n"
		}
	}
	for _, problem := range problems {
		fmt.Fprintf(output, "%s %s (%s)\n%s  %s\n\n", strings.ToUpper(string(severity)), sanitizeText(problem.Summary),
			sanitizeText(string(problem.Kind)), linesBySummary[problem.Summary], sanitizeText(problem.Advice))
	}
}

func describeHostState(status *admin.Status) string {
	if len(status.Problems) > 0 && status.Problems[0].Kind == admin.ProblemDecommissioned {
		return "decommissioned"
	}
	state := "unhealthy"
	if status.Healthy {
		state = "healthy"
	}
	if status.Draining {
		state += ", drained"
	}
	return state
}

func formatJobCounts(jobs []admin.JobSummary) string {
	counts := map[termraft.JobState]int{}
	for _, job := range jobs {
		for state, count := range job.States {
			counts[state] += count
		}
	}
	delete(counts, termraft.JobIdle)
	var texts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		texts = append(texts, fmt.Sprint(counts[state], " ", state))
	}
	return cmp.Or(strings.Join(texts, ", "), "-")
}

func formatUnreachableHosts(hosts []admin.Host) string {
	var ids []termraft.HostID
	for _, host := range hosts {
		if host.State == "unreachable" {
			ids = append(ids, host.ID)
		}
	}
	return cmp.Or(formatIDs(ids, len(ids)), "-")
}

func (r *statusReport) printReplicas(output *strings.Builder) {
	replicaHeader := "\nGROUP\tHOST\tROLE\tLEADER\tTERM\tCOMMIT\tAPPLIED\tLAG\tMEMBERS\n"
	jobHeader := "\nGROUP\tHOST\tJOB\tSTATE\tTERM\tFAILURES\tLAST ERROR\n"
	var jobLines strings.Builder
	for _, status := range r.Hosts {
		for _, g := range status.Groups {
			fmt.Fprintf(output, "%s%d\t%d\t%s\t%s\t%d\t%d\t%d\t%d\t%s\n", replicaHeader, g.ID, status.HostID, g.Role,
				formatLeader(g.Leader), g.Term, g.CommitIndex, g.AppliedIndex, g.Lag, joinValues(g.Members, " "))
			replicaHeader = ""
			for _, job := range g.Jobs {
				if firstLine, _, _ := strings.Cut(job.Error, "\n"); job.State != termraft.JobIdle || job.Failures > 0 {
					fmt.Fprintf(&jobLines, "%s%d\t%d\t%s\t%s\t%d\t%d\t%s\n", jobHeader, g.ID, status.HostID,
						sanitizeText(job.Name), job.State, job.Term, job.Failures, cmp.Or(sanitizeText(firstLine), "-"))
					jobHeader = ""
				}
			}
		}
	}
	fmt.Fprint(output, jobLines.String())
}

func formatLeader(leader termraft.HostID) string {
	if leader == 0 {
		return "none"
	}
	return fmt.Sprint(leader)
}
