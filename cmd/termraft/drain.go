package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
	"github.com/lorimer-scheduling/termraft/internal/diagnosis"
)

type drainFlags struct {
	adminFlags
	isCheck, isUndo, isForced bool
}

// drainReport is the output of `termraft drain`.
type drainReport struct {
	HostID      termraft.HostID `json:"host_id"`
	Draining    bool            `json:"draining"`
	LeaderCount int             `json:"leader_count"`
	// OK says that the host is safe to stop, or with --undo that it is ready.
	OK     bool   `json:"ok"`
	Reason string `json:"reason,omitempty"`
}

func newDrainCommand() *cobra.Command {
	var f drainFlags
	command := &cobra.Command{
		Use:   "drain",
		Short: "Prepare a host to be stopped: check that it is safe, and move its leaderships away",
		Long: `Prepare the host of --address to be stopped.

The command waits until every group has a healthy majority on other hosts, moves the leaderships
away, and checks again. A drained host does not count towards another host's check. It still votes
and serves, and avoids leadership until --undo or a restart.

Exit codes: 0 safe to stop (with --undo: ready), 1 error, 3 not safe to stop (not ready). After 3
the host is left as it was found, unless --force is set.`,
		Example: `  termraft drain --address beta:7101 && ssh beta systemctl restart termraft
  termraft status --address beta:7101 --wait ready
  termraft drain --address beta:7101 --check
  termraft drain --address beta:7101 --undo`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(command *cobra.Command, _ []string) error { return runDrain(command, &f) },
	}
	f.addTo(command, 30*time.Second)
	command.Flags().BoolVar(&f.isCheck, "check", false, "only check, once, whether the host is safe to stop")
	command.Flags().BoolVar(&f.isUndo, "undo", false, "let the host lead again, and wait until it is ready")
	command.Flags().BoolVar(&f.isForced, "force", false, "move the leaderships even if the host is not safe to stop")
	command.MarkFlagsMutuallyExclusive("check", "undo", "force")
	return command
}

func runDrain(command *cobra.Command, flags *drainFlags) error {
	client, err := flags.newSingleClient()
	if err != nil {
		return err
	}
	ctx := command.Context()
	status, err := client.fetchSummary(ctx)
	if err != nil {
		return err
	}
	verdict := "safe to stop"
	switch {
	case flags.isCheck:
		err = client.runCheck(ctx, "safe-to-stop")
	case flags.isUndo:
		verdict = "ready"
		if _, err = client.runChange(ctx, admin.ActionUndrain, url.Values{}, 0); err == nil {
			err = client.waitForCheck(ctx, "ready", time.Now().Add(flags.timeout))
		}
	default:
		err = drainHost(ctx, client, flags, status.Draining)
	}
	if err != nil && !errors.As(err, new(attentionError)) {
		return err
	}
	status, statusErr := client.fetchSummary(ctx)
	if statusErr != nil {
		return errors.Join(err, statusErr)
	}
	report := drainReport{
		HostID: status.HostID, Draining: status.Draining, LeaderCount: status.LeaderCount, OK: err == nil,
	}
	if err != nil {
		report.Reason, verdict = err.Error(), "NOT "+verdict
	}
	return errors.Join(err, flags.printResult(command, report, func(output *strings.Builder) {
		state := "not drained"
		if report.Draining {
			state = "drained"
		}
		fmt.Fprintf(output, "Host %d is %s. It is %s and leads %d groups.\n",
			report.HostID, verdict, state, report.LeaderCount)
	}))
}

func drainHost(ctx context.Context, client *adminClient, flags *drainFlags, wasDraining bool) error {
	deadline := time.Now().Add(flags.timeout)
	if flags.isForced {
		deadline = time.Now()
	}
	return diagnosis.DrainHost(diagnosis.DrainSteps{
		CheckSafeToStop: func() error { return client.waitForCheck(ctx, "safe-to-stop", deadline) },
		Drain: func() error {
			_, err := client.runChange(ctx, admin.ActionDrain, url.Values{}, flags.timeout)
			if refusal := new(responseError); errors.As(err, &refusal) && refusal.statusCode == http.StatusConflict {
				return nil // the host is drained but not safe to stop, and the check that follows waits for that
			}
			return err
		},
		Undrain: func() error {
			_, err := client.runChange(context.WithoutCancel(ctx), admin.ActionUndrain, url.Values{}, 0)
			return err
		},
		WasDraining: wasDraining, IsForced: flags.isForced,
	})
}

// fetchSummary returns the host's status without its groups.
func (c *adminClient) fetchSummary(ctx context.Context) (*admin.Status, error) {
	statuses, errs := fetchStatuses(ctx, []*adminClient{c}, url.Values{"limit": {"0"}})
	return statuses[0], errs[0]
}
