package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// serveVariablePrefix differs from that of the other commands, because an operator's shell exports TERMRAFT_TLS_CERT
// with a certificate that no host can use.
const serveVariablePrefix = "TERMRAFT_SERVE_"

func isServeVariable(assignment string) bool {
	return strings.HasPrefix(assignment, serveVariablePrefix)
}

// setFlagsFromEnvironment gives each flag that the command line omits the value of its variable, unless that is empty.
func setFlagsFromEnvironment(command *cobra.Command, environment []string) error {
	for _, assignment := range environment {
		if !isServeVariable(assignment) {
			continue
		}
		variable, value, _ := strings.Cut(assignment, "=")
		value = strings.TrimSpace(value) // a file with CRLF leaves a carriage return
		name := strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(variable, serveVariablePrefix)), "_", "-")
		flag := command.Flags().Lookup(name)
		if flag == nil {
			return fmt.Errorf("the environment has %s, but serve has no flag --%s", variable, name)
		}
		if flag.Changed || value == "" {
			continue
		}
		if err := command.Flags().Set(name, value); err != nil {
			return fmt.Errorf("%s: %w", variable, err)
		}
	}
	return nil
}
