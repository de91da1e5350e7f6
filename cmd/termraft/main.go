// Command termraft runs the reference scheduler and the tools that test and operate termraft clusters.
package main

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
)

// singleCoreThreadCount replaces a default GOMAXPROCS of 1, at which a goroutine that waits for the core delays all the
// timers of the process. See journal/fleet-starvation.md.
const singleCoreThreadCount = 4

func main() {
	if runtime.GOMAXPROCS(0) == 1 && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(singleCoreThreadCount)
	}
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
		Version:      getVersion(),
		SilenceUsage: true,
	}
	root.AddCommand(newServeCommand(), newClusterCommand(), newFleetCommand())
	root.AddCommand(newInspectCommand(), newAdoptCommand(), newRecoverCommand(), newAcceptLossCommand())
	root.AddCommand(newRestoreCommand(), newRestoreGroupCommand(), newEntriesCommand(), newCertsCommand())
	root.AddCommand(newStatusCommand(), newMembersCommand(), newTransferCommand(), newDrainCommand(), newBackupCommand())
	root.AddCommand(newInitCommand(), newGroupsCommand(), newHostsCommand(), newCatalogCommand())
	root.AddCommand(newRebalanceCommand(), newDecommissionCommand())
	root.AddCommand(newRebuildCommand())
	refuseUnknownSubcommands(root)
	return root
}

// getVersion returns the module version that the Go toolchain has derived from the tag or the commit.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(unknown)"
}
