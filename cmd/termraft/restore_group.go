package main

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

type restoreGroupFlags struct {
	adminFlags
	termraft.GroupRestoreOptions
}

func newRestoreGroupCommand() *cobra.Command {
	var f restoreGroupFlags
	command := &cobra.Command{
		Use:   "restore-group GROUP_ID BACKUP (--used-term N | --trust-clock)",
		Short: "Create one group in a running cluster from a backup",
		Long: `Upload a backup to the host of --address, which creates one group from it. "-" reads standard input.

The ID must be new, or that of a destroyed group, so the command never replaces data. The host must be
one of the voters, and all voters must run. The group gets higher terms than any earlier one with its ID.
After "groups destroy --force", every host must answer first.
After an interruption, repeat the command with the same --address and --voters.

` + clusterExitCodes,
		Example: `  termraft restore-group 7 monday.backup --trust-clock --address 127.0.0.1:7101
  termraft restore-group 7 halted.backup --trust-clock --last-index 1233 --voters 1,2,4`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runRestoreGroup(command, &f, arguments[0], arguments[1])
		},
	}
	f.addTo(command, 10*time.Minute)
	flags := command.Flags()
	flags.Var(newDecimalListValue(&f.Voters), "voters", "host `IDs` of the voters, instead of the backup's")
	flags.Var(newDecimalValue(&f.LastIndex, 0), "last-index", "drop the backup's entries after this `index`")
	flags.BoolVar(&f.AllowOtherCluster, "allow-other-cluster", false, "accept a backup of another cluster")
	addSkipHostsFlag(command, &f.SkippedHosts)
	addTermBoundFlags(command, &f.UsedTerm, &f.TrustClock, &f.AllowLargeTerm)
	return command
}

func runRestoreGroup(command *cobra.Command, flags *restoreGroupFlags, idText, path string) error {
	id, err := parseGroupID(idText)
	if err != nil {
		return err
	}
	client, err := flags.newSingleClient()
	if err != nil {
		return err
	}
	backup, err := openBackup(command, path)
	if err != nil {
		return err
	}
	defer func() { _ = backup.Close() }() // read-only
	client.requestBody = backup
	query := url.Values{
		"group": {fmt.Sprint(id)}, "voters": {joinValues(flags.Voters, ",")},
		"last_index": {fmt.Sprint(flags.LastIndex)}, "used_term": {fmt.Sprint(flags.UsedTerm)},
	}
	addSkipHostsParameter(query, flags.SkippedHosts)
	if flags.TrustClock {
		query.Set("trust_clock", "true")
	}
	if flags.AllowLargeTerm {
		query.Set("allow_large_term", "true")
	}
	if flags.AllowOtherCluster {
		query.Set("allow_other_cluster", "true") // a host of an earlier release refuses the parameter
	}
	group, err := callJSON[termraft.BackupGroup](
		command.Context(), client, http.MethodPost, "restore-group", query, flags.timeout)
	if err != nil {
		return classifyChangeError(err)
	}
	return flags.printResult(command, group, func(output *strings.Builder) {
		fmt.Fprintf(output, "Group %d is restored up to index %d, on hosts %s.\n",
			id, group.Index, joinValues(group.Voters, ","))
	})
}
