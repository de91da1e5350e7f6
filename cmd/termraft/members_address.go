package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft/admin"
)

const addressExitCodes = "Exit codes: 0 stored on every host, 1 error on at least one."

func newSetAddressCommand(flags *adminFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "set-address HOST_ID HOST:PORT",
		Short: "Set the address at which hosts first try to reach a peer",
		Long: `Set the address at which the hosts of --address first try to reach a peer. Each stores it, until its
--peers gives that peer another address than it does now.

Hosts learn each other's addresses by themselves. This command is for a peer that does not run yet,
or that these hosts reach by a route of their own.

` + addressExitCodes,
		Example: "  termraft members set-address 6 10.0.0.6:7301 --address alpha:7101,beta:7101,delta:7101",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			parameters := url.Values{"address": {arguments[1]}}
			return runAddressChange(command, flags, admin.ActionSetPeerAddress, arguments[0], parameters)
		},
	}
}

func newRemoveAddressCommand(flags *adminFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "remove-address HOST_ID",
		Short: "Remove a host from address books",
		Long: `Remove a host from the address books of the hosts of --address, also across restarts. A host refuses
if one of its groups has that member. "termraft members set-address" reverts the removal.

` + addressExitCodes,
		Example: "  termraft members remove-address 3 --address alpha:7101,beta:7101,delta:7101",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAddressChange(command, flags, admin.ActionRemovePeerAddress, arguments[0], url.Values{})
		},
	}
}

func runAddressChange(
	command *cobra.Command, flags *adminFlags, action admin.Action, idText string, parameters url.Values,
) error {
	id, idErr := parseHostID(idText)
	clients, err := flags.newClients()
	if err := errors.Join(idErr, err); err != nil {
		return err
	}
	parameters.Set("host", fmt.Sprint(id))
	report := changeReport{Results: []*admin.ChangeResult{}}
	for _, client := range clients {
		result, changeErr := client.runChange(command.Context(), action, parameters, 0)
		if err = errors.Join(err, changeErr); changeErr == nil {
			report.Results = append(report.Results, result)
		}
	}
	return errors.Join(err, flags.printResult(command, report, func(output *strings.Builder) {
		for _, result := range report.Results {
			fmt.Fprintf(output, "host %d: the stored address of host %d is %s\n",
				result.HostID, id, cmp.Or(parameters.Get("address"), "removed"))
		}
	}))
}
