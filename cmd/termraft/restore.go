package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

type restoreFlags struct {
	outputFlags
	dataDirectory, clusterID string
	hostID, usedTerm         uint64
	voters                   []termraft.HostID
	verifyOnly, trustClock   bool
	allowLargeTerm           bool
}

func newRestoreCommand() *cobra.Command {
	var f restoreFlags
	command := &cobra.Command{
		Use:   "restore --data-dir DIR --cluster-id NEW --id ID (--used-term N | --trust-clock) BACKUP...",
		Short: "Create the data directory of a new cluster's host from backups",
		Long: `Create the data directory of one host of a new cluster from backups. "-" reads standard input.

Run it for every host, with the same backups, --cluster-id and --voters, then start the hosts with
that cluster ID. A host gets the groups of which it is a member, and managed groups stay managed.
If a group is in several backups, the newest copy is used. A backup that is truncated, damaged or lacks
a group of its list is refused. So are a directory that is not empty,
unrelated groups with one ID, and without --used-term a clock that is over a minute behind a backup.

Do not restore one host of a running cluster: start it with an empty directory, and it catches up.
"termraft restore-group" restores one group into a running cluster.

Exit codes: 0 done, 1 error, 4 the directory is in use.`,
		Example: `  termraft restore --verify monday.backup
  termraft restore --data-dir host-1 --cluster-id scheduler-2 --id 1 --trust-clock monday.backup
  termraft restore --data-dir test --cluster-id test --id 1 --trust-clock --voters 1 host-1.backup host-4.backup`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error { return runRestore(command, &f, paths) },
	}
	f.addTo(command)
	flags := command.Flags()
	flags.StringVar(&f.dataDirectory, "data-dir", "", "data directory to create; it must be empty or absent")
	flags.StringVar(&f.clusterID, "cluster-id", "", "name of the new cluster, which must not have been used before")
	flags.Var(newDecimalValue(&f.hostID, 0), "id", "this host's ID in the new cluster")
	flags.Var(newDecimalListValue(&f.voters), "voters",
		"host `IDs` that become every group's voters, instead of the backup's")
	addTermBoundFlags(command, &f.usedTerm, &f.trustClock, &f.allowLargeTerm)
	flags.BoolVar(&f.verifyOnly, "verify", false, "only verify and describe the backups")
	command.MarkFlagsRequiredTogether("data-dir", "cluster-id", "id")
	command.MarkFlagsOneRequired("data-dir", "verify")
	command.MarkFlagsMutuallyExclusive("data-dir", "verify")
	return command
}

func addTermBoundFlags(command *cobra.Command, usedTerm *uint64, trustClock, allowLargeTerm *bool) {
	command.Flags().Var(newDecimalValue(usedTerm, 0), "used-term",
		"highest `term` in use as a fencing token; the new terms exceed it, whatever the clock says")
	command.Flags().BoolVar(trustClock, "trust-clock", false,
		"instead of --used-term: no earlier restore or recovery had a clock or a --used-term ahead of this clock")
	command.Flags().BoolVar(allowLargeTerm, "allow-large-term", false,
		"accept a --used-term above 2^52, although later terms and attempts may not fit in a JSON number")
}

// openBackup opens the file at path, or standard input for "-".
func openBackup(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

func runRestore(command *cobra.Command, flags *restoreFlags, paths []string) error {
	backups := make([]io.Reader, len(paths))
	for i, path := range paths {
		reader, err := openBackup(command, path)
		if err != nil {
			return err
		}
		defer func() { _ = reader.Close() }() // read-only
		backups[i] = bufio.NewReader(reader)
	}
	if flags.verifyOnly {
		return verifyBackups(command, flags, paths, backups)
	}
	groups, err := termraft.RestoreDataDir(termraft.RestoreOptions{
		DataDir: flags.dataDirectory, ClusterID: flags.clusterID, HostID: termraft.HostID(flags.hostID),
		Voters: flags.voters, UsedTerm: flags.usedTerm, TrustClock: flags.trustClock, AllowLargeTerm: flags.allowLargeTerm,
	}, backups...)
	if err != nil {
		return err
	}
	return flags.printResult(command, groups, func(output *strings.Builder) {
		printBackupGroups(output, groups)
		fmt.Fprintf(output, "\nRestored %d groups into %s, as host %d of cluster %q.\n",
			len(groups), flags.dataDirectory, flags.hostID, flags.clusterID)
		if !slices.ContainsFunc(groups, func(group termraft.BackupGroup) bool { return group.VoterCount > 0 }) {
			fmt.Fprintln(output, pinnedGroupsNotice)
		}
	})
}

func verifyBackups(command *cobra.Command, flags *restoreFlags, paths []string, backups []io.Reader) (err error) {
	infos := make([]termraft.BackupInfo, len(backups))
	for i, backup := range backups {
		if infos[i], err = termraft.VerifyBackupWithProgress(backup, newProgressPrinter(command)); err != nil {
			return fmt.Errorf("%s: %w", paths[i], err)
		}
	}
	return flags.printResult(command, infos, func(output *strings.Builder) {
		for i, info := range infos {
			fmt.Fprintf(output, "%s is valid: %s, at %s\n", paths[i], describeBackup(&info), info.CreatedAt.Format(time.RFC3339))
			printBackupGroups(output, info.Groups)
		}
	})
}

func printBackupGroups(output *strings.Builder, groups []termraft.BackupGroup) {
	fmt.Fprintln(output, "GROUP\tINDEX\tTERM\tBYTES\tVOTERS\tPLACEMENT")
	for _, group := range groups {
		placement := "pinned"
		if group.VoterCount > 0 {
			placement = fmt.Sprintf("managed, %d voters", group.VoterCount)
		}
		fmt.Fprintf(output, "%d\t%d\t%d\t%d\t%v\t%s\n", group.ID, group.Index, group.Term, group.Bytes, group.Voters, placement)
	}
}
