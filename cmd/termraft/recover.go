package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

type recoverFlags struct {
	offlineFlags
	lostHosts      []termraft.HostID
	acceptLoss     []termraft.GroupID
	finalize       bool
	reportPaths    []string
	usedTerm       uint64
	trustClock     bool
	allowLargeTerm bool
	isConfirmed    bool

	skippedHosts []termraft.HostID
}

func newRecoverCommand() *cobra.Command {
	var f recoverFlags
	command := &cobra.Command{
		Use:   "recover --data-dir DIR --lost ID,... [--report FILE]... [--confirm (--used-term N | --trust-clock)]",
		Short: "Continue the groups that have lost their majority, accepting data loss",
		Long: `Continue the groups that have lost their majority from the newest surviving log. Entries that only
the lost hosts had are lost, even if they were committed. Without --confirm nothing is changed.

  1. Stop the surviving hosts. Keep the lost hosts down until step 4.
  2. With several survivors, run "termraft inspect --json" on each, and give all reports to all.
  3. Run recover with the same --lost and --report on each survivor, then start them.
  4. Once they are ready, start the lost hosts with their usual IDs and empty data directories.

For each group, the survivor with the newest log becomes the only voter. The other survivors keep
their copies until it serves, and then rejoin. Groups that still have a majority are not changed.

A group is refused, and stays unchanged, if a survivor has later entries than any usable replica.
The other groups are still recovered. --accept-loss gives those entries up.

A recovered group serves once every host outside --lost and --skip-hosts has confirmed
that it has not moved. "termraft status" names the hosts that it waits for. To give up more of them,
repeat the command with a longer --lost.

A lost host that returns with its old directory keeps its data, but gives up its votes in all its
groups when it first reaches a survivor, and does not rejoin the recovered groups.

Exit codes: 0 the plan is stored or there is nothing to do, 1 error or a refused group,
3 changes await --confirm, 4 the directory is in use.`,
		Example: `  termraft recover --data-dir host-1 --lost 2,3
  termraft recover --data-dir host-1 --lost 2,3 --trust-clock --confirm
  termraft recover --data-dir host-1 --lost 3,4,5 --report host-1.json --report host-2.json --used-term 17 --confirm`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runRecover(command, &f) },
	}
	f.addTo(command)
	flags := command.Flags()
	flags.Var(newDecimalListValue(&f.lostHosts), "lost", "`IDs` of the hosts whose disks are given up, comma-separated")
	flags.StringArrayVar(&f.reportPaths, "report", nil,
		"`file` from \"termraft inspect --json\"; repeat for every survivor, this one included")
	addSkipHostsFlag(command, &f.skippedHosts)
	addTermBoundFlags(command, &f.usedTerm, &f.trustClock, &f.allowLargeTerm)
	flags.Var(newDecimalListValue(&f.acceptLoss), "accept-loss",
		"`IDs` of the refused groups that may continue without a survivor's later entries; the catalog is 0")
	flags.BoolVar(&f.finalize, "finalize", false, "finalize the upgrade, which several survivors of one group need")
	flags.BoolVar(&f.isConfirmed, "confirm", false, "carry out the plan")
	command.MarkFlagsOneRequired("lost", "report")
	return command
}

const storedRecoveryText = `The plan is stored, but no group is recovered until the running hosts have confirmed it.
Start the survivors. Once "termraft status --wait ready" succeeds on them, start the lost hosts with empty data directories.`

const refusedGroupsText = `Resolve the refused groups before you start a lost host. One that has rejoined is a survivor:
stop it too, pass its report, and omit it from --lost.`

func runRecover(command *cobra.Command, flags *recoverFlags) error {
	options := termraft.RecoveryOptions{
		DataDir: flags.dataDirectory, LostHosts: flags.lostHosts, UsedTerm: flags.usedTerm, TrustClock: flags.trustClock,
		AllowLargeTerm: flags.allowLargeTerm,
		Reports:        make([]termraft.DataDirReport, len(flags.reportPaths)), AcceptLoss: flags.acceptLoss, FinalizeUpgrade: flags.finalize,
		SkippedHosts: flags.skippedHosts,
	}
	for i, path := range flags.reportPaths {
		if err := readReport(path, &options.Reports[i]); err != nil {
			return fmt.Errorf("--report: %w", err)
		}
	}
	if err := checkLostHostsKnown(&options); err != nil {
		return err
	}
	run := termraft.PlanRecovery
	if flags.isConfirmed {
		run = termraft.RecoverDataDir
	}
	plan, refusalErr := run(options)
	if refusalErr != nil && !errors.Is(refusalErr, termraft.ErrGroupsRefused) {
		return refusalErr
	}
	hasChanges := plan.CountActions(termraft.RecoveryPromote)+plan.CountActions(termraft.RecoveryDiscard) > 0 || plan.AddsLostHosts
	result := struct {
		Changed bool `json:"changed"`
		termraft.RecoveryPlan
	}{hasChanges && flags.isConfirmed, plan}
	err := flags.printResult(command, result, func(output *strings.Builder) {
		printRecoveryPlan(output, &plan)
		if result.Changed {
			fmt.Fprintln(output, storedRecoveryText)
		}
		if refusalErr != nil {
			fmt.Fprintln(output, refusedGroupsText)
		}
	})
	if err == nil && hasChanges && !flags.isConfirmed {
		err = attentionError{errors.New("nothing was changed; add --confirm, with --used-term or --trust-clock, to carry out this plan")}
	}
	return cmp.Or(refusalErr, err)
}

func readReport(path string, report *termraft.DataDirReport) error {
	content, err := input.ReadJSONFile(path, input.MaxReportBytes)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, report); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	// The plan takes any other value for a loss of data, and so would recover groups that have a majority.
	conditions := []termraft.Condition{termraft.ConditionIntact, termraft.ConditionCopied, termraft.ConditionDamaged}
	if !slices.Contains(conditions, report.Condition) {
		return fmt.Errorf("%s: condition is %q, expected one of %v", path, report.Condition, conditions)
	}
	return nil
}

// checkLostHostsKnown refuses a mistyped id, which would leave its groups unrecovered under "nothing to do".
func checkLostHostsKnown(options *termraft.RecoveryOptions) error {
	reports := options.Reports
	if len(reports) == 0 {
		report, err := termraft.InspectDataDir(options.DataDir)
		if err != nil {
			return err
		}
		reports = []termraft.DataDirReport{report}
	}
	isKnown := map[termraft.HostID]bool{}
	for _, report := range reports {
		isKnown[report.HostID] = true
		for _, id := range report.KnownHosts {
			isKnown[id] = true
		}
		for id := range report.PeerGenerations {
			isKnown[id] = true
		}
		for i := range report.Replicas {
			replica := &report.Replicas[i]
			members := slices.Concat(replica.Voters, replica.OutgoingVoters, replica.Learners, replica.NonVoters)
			for _, member := range members {
				isKnown[member.HostID] = true
			}
		}
	}
	for _, id := range options.LostHosts {
		if !isKnown[id] {
			return fmt.Errorf("--lost lists host %d, which is unknown: no survivor has it as a member or a peer; "+
				"correct or omit it", id)
		}
	}
	return nil
}

func printRecoveryPlan(output *strings.Builder, plan *termraft.RecoveryPlan) {
	fmt.Fprintln(output, "GROUP\tVOTERS\tCOMMIT\tLAST\tLAST TERM\tACTION\tSOURCE\tMAY BE LOST")
	groupCounts := map[termraft.RecoveryAction]int{}
	catalogText := ""
	for i := range plan.Groups {
		group, replica := &plan.Groups[i], &plan.Groups[i].Replica
		if replica.Group == termraft.CatalogGroupID {
			catalogText = fmt.Sprintf("; %s the catalog", group.Action)
		} else {
			groupCounts[group.Action]++
		}
		consequence := "-\t-"
		if group.Source != 0 {
			consequence = fmt.Sprintf("host %d\tentries after %d", group.Source, group.SourceLast.Index)
			if group.SourceCommitIndex < group.SourceLast.Index {
				consequence += fmt.Sprintf(" (and commits %d not known to be committed)",
					group.SourceLast.Index-group.SourceCommitIndex)
			}
		}
		isNonVoter := slices.Contains(replica.NonVoters, termraft.MemberReport{HostID: plan.HostID})
		if group.Action == termraft.RecoveryPromote && isNonVoter {
			consequence += " (and this non-voter becomes a voter)"
		}
		if group.Action == termraft.RecoveryPromote && replica.DatabaseLost {
			consequence = fmt.Sprintf("host %d\tthe whole state: %s", group.Source, databaseLostText)
		}
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\t%d\t%s\t%s\n",
			formatGroupID(replica.Group), formatStoredMembers(replica.Voters),
			replica.CommitIndex, replica.Last.Index, replica.Last.Term, group.Action, consequence)
	}
	fmt.Fprintf(output, "\nHost %d (directory %s): promote %d groups, discard %d, keep %d%s.\n",
		plan.HostID, plan.Condition, groupCounts[termraft.RecoveryPromote],
		groupCounts[termraft.RecoveryDiscard], groupCounts[termraft.RecoveryKeep], catalogText)
	for i := range plan.Groups {
		if group := &plan.Groups[i]; group.Action == termraft.RecoveryRefuse {
			fmt.Fprintf(output, "Group %d is refused: %s.\n", group.Replica.Group, group.Refusal)
		}
	}
	if plan.AddsLostHosts {
		fmt.Fprintln(output, "The directory records the lost, skipped and surviving hosts, and changes no replica.")
	}
}
