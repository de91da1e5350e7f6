package main

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/admin"
)

func newTransferCommand() *cobra.Command {
	var flags adminFlags
	var selection groupSelection
	var target termraft.HostID
	var shouldStepDown bool
	command := &cobra.Command{
		Use:   "transfer (--to HOST_ID | --step-down) (--group IDS | --all-groups)",
		Short: "Move the leadership of groups",
		Long: `Move the leadership of groups. Proposals wait meanwhile, and none is lost.

--to works through any member. --step-down lets the leader choose its successor, so --address must
list the leader. To keep leadership off a host, use "termraft drain".

` + changeExitCodes,
		Example: `  termraft transfer --group 7 --to 2
  termraft transfer --all-groups --step-down --address 127.0.0.1:7103`,
		Args:              cobra.NoArgs,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE: func(command *cobra.Command, _ []string) error {
			change := groupChange{
				flags: &flags, selection: &selection, action: admin.ActionStepDown, parameters: url.Values{},
			}
			if !shouldStepDown {
				if target == 0 {
					return errors.New("--to is 0, expected a positive host ID")
				}
				change.action = admin.ActionTransfer
				change.newLeader = target
				change.parameters.Set("host", fmt.Sprint(target))
			}
			return change.execute(command)
		},
	}
	flags.addTo(command, time.Minute)
	selection.addTo(command)
	command.Flags().Var(newDecimalValue(&target, 0), "to", "`ID` of the host that is to lead; it must be a voter")
	command.Flags().BoolVar(&shouldStepDown, "step-down", false, "hand over to the best follower")
	addCompletions(command, "to")
	command.MarkFlagsOneRequired("to", "step-down")
	command.MarkFlagsMutuallyExclusive("to", "step-down")
	return command
}
