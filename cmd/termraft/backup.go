package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

type backupFlags struct {
	adminFlags
	groups, excludedGroups []termraft.GroupID
	allowStale             bool
}

func newBackupCommand() *cobra.Command {
	var f backupFlags
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Download and verify a backup of the cluster",
		Long: `Download a backup of every group of the cluster and its placement, for "termraft restore".

The host of --address gathers the groups from their replicas. The backup holds everything that was committed
before the command started, and the command fails if it cannot get a group. Progress goes to standard error.
FILE must not exist, and appears only once it is complete, verified and synced.
"-" writes to standard output, and the result to standard error; discard the output after an error.

Exit codes: 0 saved, 1 error.`,
		Example: `  termraft backup cluster.backup
  termraft backup group-7.backup --group 7 --address 127.0.0.1:7103`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return runBackup(command, &f, arguments[0]) },
	}
	f.addTo(command, time.Hour)
	addGroupFlag(command, &f.groups, "only these group `IDs`")
	command.Flags().Var(newDecimalListValue(&f.excludedGroups), "exclude-group", "leave out these group `IDs`")
	command.Flags().BoolVar(&f.allowStale, "allow-stale", false,
		"also take groups that have no majority; the backup may then lack committed entries")
	return command
}

func runBackup(command *cobra.Command, flags *backupFlags, path string) error {
	client, err := flags.newSingleClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), flags.timeout)
	defer cancel()
	var info termraft.BackupInfo
	downloadBackup := func(file io.Writer) error {
		parameters := url.Values{
			"groups": {joinValues(flags.groups, ",")}, "allow_stale": {fmt.Sprint(flags.allowStale)},
		}
		if len(flags.excludedGroups) > 0 { // a host of an earlier release refuses the parameter
			parameters.Set("excluded_groups", joinValues(flags.excludedGroups, ","))
		}
		response, err := client.sendRequest(ctx, http.MethodPost, "backup", parameters, "application/octet-stream")
		if err != nil {
			return err
		}
		info, err = termraft.VerifyBackupWithProgress(newSteadyTeeReader(response.Body, file), newProgressPrinter(command))
		return errors.Join(err, response.Body.Close())
	}
	if path == "-" {
		err = downloadBackup(command.OutOrStdout())
		command.SetOut(command.ErrOrStderr())
		path = "standard output"
	} else {
		err = createFileAtomically(path, downloadBackup)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("the backup did not finish within --timeout %v: %w", flags.timeout, err)
	} else if err != nil {
		return err
	}
	return flags.printResult(command, info, func(output *strings.Builder) {
		fmt.Fprintf(output, "Saved and verified %s in %s.\n", describeBackup(&info), path)
	})
}

// newSteadyTeeReader is io.TeeReader with small reads. Large ones make Linux grow the socket's receive buffer, and reopen its window in
// steps that a slow output does not take within httpChunkTimeout, so that the host disconnects.
func newSteadyTeeReader(body io.Reader, output io.Writer) io.Reader {
	return io.TeeReader(smallReader{body}, output)
}

type smallReader struct{ io.Reader }

// Read implements io.Reader.
func (r smallReader) Read(buffer []byte) (int, error) {
	const maxReadBytes = 32 << 10
	return r.Reader.Read(buffer[:min(len(buffer), maxReadBytes)])
}

// progressInterval keeps the progress of a long backup to a readable rate, and prints none for a short one.
const progressInterval = 2 * time.Second

func newProgressPrinter(command *cobra.Command) func(termraft.BackupProgress) {
	printedAt := time.Now()
	return func(progress termraft.BackupProgress) {
		if time.Since(printedAt) >= progressInterval {
			printedAt = time.Now()
			_, _ = fmt.Fprintf(command.ErrOrStderr(), "%d of %d groups, %d MiB\n",
				progress.FinishedGroupCount, max(progress.GroupCount, progress.FinishedGroupCount), progress.Bytes>>20)
		}
	}
}

func describeBackup(info *termraft.BackupInfo) string {
	description := fmt.Sprintf("all %d groups of cluster %q", len(info.Groups), info.ClusterID)
	if !info.Complete {
		description = fmt.Sprintf("%d groups of cluster %q, which may have others", len(info.Groups), info.ClusterID)
	}
	isCurrent := func(group termraft.BackupGroup) bool { return !group.Stale }
	if stale := slices.DeleteFunc(slices.Clone(info.Groups), isCurrent); len(stale) > 0 {
		description += fmt.Sprintf(" (%d of them may lack committed entries)", len(stale))
	}
	return description
}

// createFileAtomically creates path, with mode 0600, only if write succeeds. It refuses an existing file.
func createFileAtomically(path string, write func(file io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, os.ErrExist)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".partial-*")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
