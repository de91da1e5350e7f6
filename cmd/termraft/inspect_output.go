package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// The exit codes other than 0.
const (
	exitFailure         = 1
	exitNeedsAttention  = 3
	exitDirectoryLocked = 4
)

// attentionError is the result of a command that ran correctly and found something on which the operator must act.
type attentionError struct{ error }

func getExitCode(err error) int {
	switch {
	case errors.As(err, new(attentionError)):
		return exitNeedsAttention
	case errors.Is(err, vfs.ErrLocked):
		return exitDirectoryLocked
	}
	return exitFailure
}

// outputFlags selects the format of a command's result.
type outputFlags struct{ isJSON bool }

func (f *outputFlags) addTo(command *cobra.Command) {
	command.PersistentFlags().BoolVar(&f.isJSON, "json", false, "print the result as JSON")
}

// printResult prints result as JSON, or what printText writes, with its tab-separated columns aligned.
func (f *outputFlags) printResult(command *cobra.Command, result any, printText func(output *strings.Builder)) error {
	if f.isJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	var text strings.Builder
	printText(&text)
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	_, err := table.Write([]byte(text.String()))
	return errors.Join(err, table.Flush())
}

// offlineFlags are the flags of every command that works on the data directory of a stopped host.
type offlineFlags struct {
	outputFlags
	dataDirectory string
}

func (f *offlineFlags) addTo(command *cobra.Command) {
	f.outputFlags.addTo(command)
	command.Flags().StringVar(&f.dataDirectory, "data-dir", "", "data directory of a host that is not running (required)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("data-dir"), command.MarkFlagDirname("data-dir")))
}

// formatGroupID returns the decimal id, or "catalog".
func formatGroupID(id termraft.GroupID) string {
	if id == termraft.CatalogGroupID {
		return "catalog"
	}
	return fmt.Sprint(id)
}

// formatStoredMembers returns the members' host ids, separated by commas, or "-".
func formatStoredMembers(members []termraft.MemberReport) string {
	if len(members) == 0 {
		return "-"
	}
	ids := make([]string, len(members))
	for i, member := range members {
		ids[i] = fmt.Sprint(member.HostID)
	}
	return strings.Join(ids, ",")
}
