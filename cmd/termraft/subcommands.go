package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

// addSubcommands adds commands whose arguments are not file names.
func addSubcommands(parent *cobra.Command, children ...*cobra.Command) {
	for _, child := range children {
		child.ValidArgsFunction = cobra.NoFileCompletions
	}
	parent.AddCommand(children...)
}

// refuseUnknownSubcommands makes an unknown subcommand an error below every parent, and as a help topic. Cobra does
// that only for the root, and elsewhere prints the help and succeeds.
func refuseUnknownSubcommands(root *cobra.Command) {
	root.InitDefaultHelpCmd()
	root.InitDefaultCompletionCmd()
	setSubcommandChecks(root)
}

func setSubcommandChecks(parent *cobra.Command) {
	for _, command := range parent.Commands() {
		switch {
		case command.HasSubCommands():
			command.Args = checkSubcommandAbsent
			command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
			// Flags are parsed first, and those of the intended subcommand are unknown to its parent.
			command.SetFlagErrorFunc(explainFlagError)
			setSubcommandChecks(command)
		case command.Name() == "help":
			command.Args = checkHelpTopic
		}
	}
}

// checkSubcommandAbsent refuses the arguments that remain after a parent command.
func checkSubcommandAbsent(command *cobra.Command, arguments []string) error {
	if len(arguments) == 0 || !command.HasSubCommands() {
		return nil
	}
	var names []string
	for _, child := range command.Commands() {
		if child.IsAvailableCommand() {
			names = append(names, child.Name())
		}
	}
	return fmt.Errorf("unknown command %q for %q, expected one of: %s",
		arguments[0], command.CommandPath(), strings.Join(names, ", "))
}

func explainFlagError(command *cobra.Command, flagErr error) error {
	if err := checkSubcommandAbsent(command, command.Flags().Args()); err != nil {
		return err
	}
	return flagErr
}

func checkHelpTopic(help *cobra.Command, arguments []string) error {
	command, remaining, err := help.Root().Find(arguments)
	if err != nil {
		return err
	}
	return checkSubcommandAbsent(command, remaining)
}
