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
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
)

type backupFlags struct {
	adminFlags
	groups     []termraft.GroupID
	allowStale bool
}

func newBackupCommand() *cobra.Command {
	var f backupFlags
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Download and verify a backup of a running host's groups",
		Long: `Download a backup of the groups that the host of --address runs, for "termraft restore".

It holds everything that was committed before the command started. If no host runs every group,
back up several hosts. FILE must not exist, and appears only once it is complete, verified and synced.
"-" writes to standard output, and the result to standard error; discard the output after an error.

Exit codes: 0 saved, 1 error.`,
		Example: `  termraft backup cluster.backup
  termraft backup group-7.backup --group 7 --address 127.0.0.1:7103`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return runBackup(command, &f, arguments[0]) },
	}
	f.addTo(command, time.Hour)
	addGroupFlag(command, &f.groups, "only these group `IDs`")
	command.Flags().BoolVar(&f.allowStale, "allow-stale", false,
		"work without a majority; the backup may then lack committed entries")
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
		response, err := client.sendRequest(ctx, http.MethodPost, "backup", parameters, "application/octet-stream")
		if err != nil {
			return err
		}
		info, err = termraft.VerifyBackup(io.TeeReader(response.Body, file))
		if errors.Is(err, termraft.ErrInvalidBackup) {
			err = fmt.Errorf("%w; if the host has ended the download, its log has the cause", err)
		}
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
		fmt.Fprintf(output, "Saved and verified %d groups from host %d of cluster %q in %s.\n",
			len(info.Groups), info.HostID, info.ClusterID, path)
	})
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
