// Command termraft runs the reference scheduler and the tools that test and operate termraft clusters.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// Restoring the default action lets a second signal end a graceful shutdown.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		os.Exit(getExitCode(err))
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:          "termraft",
		Short:        "Run, test and operate clusters of the termraft multi-group Raft library",
		SilenceUsage: true,
	}
	root.AddCommand(newServeCommand(), newClusterCommand(), newFleetCommand())
	root.AddCommand(newInspectCommand(), newAdoptCommand(), newRecoverCommand(), newAcceptLossCommand())
	root.AddCommand(newRestoreCommand(), newCertsCommand())
	root.AddCommand(newStatusCommand(), newMembersCommand(), newTransferCommand(), newDrainCommand(), newBackupCommand())
	return root
}
