// Command fleet-host is a host process of `termraft fleet` that can keep its state in pebblestore. It is a module of its
// own, because the root module does not import Pebble. The fleet starts it; see docs/internals/fleet.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/lorimer-scheduling/termraft/internal/fleet"
	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
)

func isStartedByFleet() bool {
	return slices.Equal(os.Args[1:], []string{"fleet", fleet.NodeSubcommand})
}

func main() {
	if !isStartedByFleet() {
		fmt.Fprintln(os.Stderr, "fleet-host has no commands: run `termraft fleet` from the same directory")
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := node.RunWithDatabase(ctx, os.Stdin, os.Stdout, openDatabase)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}
