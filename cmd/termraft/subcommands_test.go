package main

import (
	"strings"
	"testing"
)

func TestUnknownSubcommandIsAnError(t *testing.T) {
	t.Parallel()
	for _, line := range []string{
		"rnu", "fleet rnu", "fleet rnu --output x", "members rnu", "certs rnu", "completion rnu", "help rnu",
		"help fleet rnu",
	} {
		runOfflineCommand(t, exitFailure, `unknown command "rnu"`, strings.Fields(line)...)
	}
	for _, line := range []string{"", "help", "fleet", "members", "help fleet run", "help members add 6"} {
		runOfflineCommand(t, 0, "Usage:", strings.Fields(line)...)
	}
	runOfflineCommand(t, 0, "bash completion", "completion", "bash")
}

func TestVersionFlagPrintsTheVersion(t *testing.T) {
	t.Parallel()
	runOfflineCommand(t, 0, "termraft version ", "--version")
}
