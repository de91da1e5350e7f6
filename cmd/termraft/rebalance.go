package main

import (
	"cmp"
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
)

// placementTimeout is the default wait for moves, each of which copies a group's state.
const placementTimeout = time.Hour

type rebalanceFlags struct {
	adminFlags
	isDryRun, confirmsRepair bool
}

func newRebalanceCommand() *cobra.Command {
	var flags rebalanceFlags
	command := &cobra.Command{
		Use:   "rebalance [--dry-run | --confirm-repair]",
		Short: "Show the moves of replicas, or wait for them",
		Long: `Wait until the cluster has no replica left to move, with progress on standard error. The cluster
moves the replicas of managed groups by itself, whether this command runs or not; see "termraft
groups manage". --dry-run prints the plan, and neither waits nor changes anything.

When many hosts are silent at once, as after the loss of a zone, the cluster replaces none of them.
If they will not return, --confirm-repair replaces the replicas of every silent host now.

Exit codes: 0 done, 1 error, 3 the repair is paused, a group cannot move, or moves remain after --timeout.`,
		Example: "  termraft rebalance --dry-run",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return runRebalance(command, &flags) },
	}
	flags.addTo(command, placementTimeout)
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the plan, and do not wait")
	command.Flags().BoolVar(&flags.confirmsRepair, "confirm-repair", false, "replace the replicas of all silent hosts")
	command.MarkFlagsMutuallyExclusive("dry-run", "confirm-repair")
	return command
}

func runRebalance(command *cobra.Command, flags *rebalanceFlags) error {
	ctx := command.Context()
	client, _, err := flags.selectClient(ctx, 0)
	if err == nil && flags.confirmsRepair {
		change := clusterChange{flags: &flags.adminFlags, action: admin.ActionConfirmRepair, parameters: url.Values{}}
		_, err = client.runClusterChange(ctx, &change)
	}
	if err != nil {
		return err
	}
	progress, timeout := progressPrinter{command: command}, flags.timeout
	if flags.isDryRun {
		timeout = 0
	}
	status, err := client.pollPlacement(ctx, timeout, func(status *termraft.PlacementStatus) bool {
		if countMoves(status) > 0 && !flags.isDryRun {
			progress.printLine(fmt.Sprintf("%d moves remain; %d are in progress.", countMoves(status), len(status.ActiveMoves)))
		}
		return countMoves(status) == 0
	})
	if err == nil {
		err = flags.printResult(command, status, func(output *strings.Builder) {
			printPlacement(output, status, flags.isDryRun)
		})
	}
	return cmp.Or(err, checkPlacement(status, flags.isDryRun))
}

// pollPlacement passes the placement to isDone until that returns true or timeout has passed, and returns the last one.
// It gives up on a catalog that has not answered for responseTimeout.
func (c *adminClient) pollPlacement(
	ctx context.Context, timeout time.Duration, isDone func(*termraft.PlacementStatus) bool,
) (status *termraft.PlacementStatus, err error) {
	answeredAt := time.Now()
	pollUntil(ctx, answeredAt.Add(timeout), func() bool {
		if status, err = callJSON[termraft.PlacementStatus](ctx, c, http.MethodGet, "placement", nil, 0); err != nil {
			return time.Since(answeredAt) >= responseTimeout
		}
		answeredAt = time.Now()
		return isDone(status)
	})
	return status, err
}

func countMoves(status *termraft.PlacementStatus) int {
	return len(status.ActiveMoves) + len(status.PlannedMoves)
}

func checkPlacement(status *termraft.PlacementStatus, isDryRun bool) error {
	switch {
	case status == nil:
	case status.RepairPaused:
		return attentionError{errors.New("many hosts are silent at once, so none is replaced and nothing is balanced; " +
			"restart them, or pass --confirm-repair if they will not return")}
	case len(status.BlockedGroups) > 0:
		return attentionError{errors.New("some groups cannot make a move that they need")}
	case countMoves(status) > 0 && !isDryRun:
		return attentionError{fmt.Errorf("%d moves remain, which the cluster continues", countMoves(status))}
	}
	return nil
}

// progressPrinter prints at most one line a second to standard error, and leaves out empty and repeated lines.
type progressPrinter struct {
	command   *cobra.Command
	lastLine  string
	printedAt time.Time
}

func (p *progressPrinter) printLine(line string) {
	if line != "" && line != p.lastLine && time.Since(p.printedAt) >= time.Second {
		p.lastLine = line
		p.printedAt = time.Now()
		p.command.PrintErrln(line)
	}
}
