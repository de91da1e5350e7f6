package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

func newInspectCommand() *cobra.Command {
	var flags offlineFlags
	command := &cobra.Command{
		Use:   "inspect --data-dir DIR",
		Short: "Verify and describe the data directory of a stopped host",
		Long: `Verify the checksums of the log and the snapshots of a stopped host, and describe each replica.
Nothing is changed. The output of --json is the report that "termraft recover --report" reads.

Exit codes: 0 intact, 1 error, 3 copied or damaged, 4 the directory is in use.`,
		Example: `  termraft inspect --data-dir host-1
  termraft inspect --data-dir host-1 --json > host-1.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runInspect(command, &flags) },
	}
	flags.addTo(command)
	return command
}

func runInspect(command *cobra.Command, flags *offlineFlags) error {
	report, err := termraft.InspectDataDir(flags.dataDirectory)
	if err != nil {
		return err
	}
	err = flags.printResult(command, report, func(output *strings.Builder) { printDataDirReport(output, &report) })
	if err != nil {
		return err
	}
	if report.Condition != termraft.ConditionIntact {
		return attentionError{fmt.Errorf("the directory is %s; at the next start its replicas catch up before they vote",
			report.Condition)}
	}
	for i := range report.Replicas {
		if replica := &report.Replicas[i]; replica.SnapshotError != "" {
			groupName := formatGroupID(replica.Group)
			return attentionError{fmt.Errorf("the snapshot of group %s is unreadable", groupName)}
		} else if replica.DatabaseLost {
			return attentionError{fmt.Errorf("group %d: %s", replica.Group, databaseLostText)}
		}
	}
	return nil
}

func printDataDirReport(output *strings.Builder, report *termraft.DataDirReport) {
	fmt.Fprintf(output, "Host %d of cluster %q: %s, format version %d, %d groups, %d bytes of log files\n",
		report.HostID, report.ClusterID, report.Condition, report.FormatVersion, countStoredGroups(report),
		report.LogBytes)
	for _, finding := range report.Findings {
		fmt.Fprintln(output, "  finding:", finding)
	}
	for _, name := range report.QuarantinedFiles {
		fmt.Fprintln(output, "  quarantined:", name)
	}
	fmt.Fprintln(output, "\nGROUP\tLINEAGE\tTERM\tSNAPSHOT\tCOMMIT\tLAST\tLAST TERM\tVOTERS\tLEARNERS\tSTATE")
	for i := range report.Replicas {
		r := &report.Replicas[i]
		fmt.Fprintf(output, "%s\t%016x\t%d\t%d\t%d\t%d\t%d\t%s\t%s\t%s\n", formatGroupID(r.Group), r.Lineage, r.Term,
			r.SnapshotIndex, r.CommitIndex, r.Last.Index, r.Last.Term, formatStoredMembers(r.Voters),
			formatStoredMembers(r.Learners), describeStoredState(r, report.HostID))
	}
}

// countStoredGroups counts the replicas other than the catalog's.
func countStoredGroups(report *termraft.DataDirReport) int {
	if len(report.Replicas) > 0 && report.Replicas[0].Group == termraft.CatalogGroupID {
		return len(report.Replicas) - 1
	}
	return len(report.Replicas)
}

func describeStoredState(replica *termraft.ReplicaReport, host termraft.HostID) string {
	switch {
	case replica.DatabaseLost:
		return databaseLostText
	case replica.SnapshotError != "":
		return replica.SnapshotError
	case replica.Last.Index == 0 && replica.Tombstone:
		return "tombstone"
	case replica.Last.Index == 0:
		return "empty"
	case replica.Retained:
		return "retained until the recovered group serves"
	case replica.Removed:
		return "removed"
	case len(replica.OutgoingVoters) > 0:
		return "changing from voters " + formatStoredMembers(replica.OutgoingVoters)
	case slices.Contains(replica.Voters, termraft.MemberReport{HostID: host, ReplicaID: replica.ReplicaID}):
		return "voter"
	case slices.Contains(replica.NonVoters, termraft.MemberReport{HostID: host}):
		return "non-voter"
	}
	return "not a voter"
}

const databaseLostText = "its database is missing or outdated"
