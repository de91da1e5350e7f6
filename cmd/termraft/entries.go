package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft"
	"github.com/lorimer-scheduling/termraft/internal/input"
)

type entriesFlags struct {
	adminFlags
	isRaw bool
}

func newEntriesCommand() *cobra.Command {
	var f entriesFlags
	command := &cobra.Command{
		Use:   "entries GROUP_ID INDEX [LAST_INDEX]",
		Short: "Print entries of a running host's log",
		Long: `Print entries from the log of the host of --address, also if its replica has halted or is stopped.
They need not be committed. The error of a replica whose Apply has panicked names the index.

Exit codes: 0 printed, 1 error or no such entry.`,
		Example: `  termraft entries 7 1234 --address 127.0.0.1:7103
  termraft entries 7 1234 --raw > command.bin
  termraft entries 7 1200 1234 --json`,
		Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error { return runEntries(command, &f, arguments) },
	}
	f.addTo(command, time.Minute)
	command.Flags().BoolVar(&f.isRaw, "raw", false, "write only the bytes that Apply gets for one entry")
	command.MarkFlagsMutuallyExclusive("raw", "json")
	return command
}

func runEntries(command *cobra.Command, flags *entriesFlags, arguments []string) error {
	id, err := parseGroupID(arguments[0])
	if err != nil {
		return err
	}
	firstIndex, firstErr := input.ParseDecimal[uint64](arguments[1])
	lastIndex, lastErr := input.ParseDecimal[uint64](arguments[len(arguments)-1])
	if firstErr != nil || lastErr != nil || firstIndex == 0 || lastIndex < firstIndex {
		return fmt.Errorf("the indexes are %q, expected positive integers in ascending order", arguments[1:])
	}
	if flags.isRaw && firstIndex != lastIndex {
		return fmt.Errorf("the indexes are %q, but --raw takes one", arguments[1:])
	}
	entries, err := flags.fetchEntries(command.Context(), id, firstIndex, lastIndex)
	if err != nil {
		return err
	}
	if !flags.isRaw {
		return flags.printResult(command, entries, func(output *strings.Builder) { printEntries(output, entries) })
	}
	if !entries[0].IsCommand {
		return fmt.Errorf("entry %d is the library's own, and never reaches Apply", firstIndex)
	}
	_, err = command.OutOrStdout().Write(entries[0].Data)
	return err
}

func (f *entriesFlags) fetchEntries(
	ctx context.Context, id termraft.GroupID, nextIndex, lastIndex uint64,
) (entries []termraft.StoredEntry, err error) {
	client, err := f.newSingleClient()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	for nextIndex <= lastIndex {
		query := url.Values{"group": {fmt.Sprint(id)}, "first": {fmt.Sprint(nextIndex)}, "last": {fmt.Sprint(lastIndex)}}
		page, err := callJSON[[]termraft.StoredEntry](ctx, client, http.MethodGet, "entries", query, 0)
		if err != nil {
			return nil, err
		}
		entries = append(entries, *page...)
		nextIndex += uint64(len(*page))
	}
	return entries, nil
}

func printEntries(output *strings.Builder, entries []termraft.StoredEntry) {
	for _, entry := range entries {
		description := "the library's own"
		if entry.IsCommand {
			description = fmt.Sprintf("a command of %d bytes", len(entry.Data))
		}
		if entry.Client != 0 {
			description += fmt.Sprintf(", client %d, sequence %d", entry.Client, entry.Sequence)
		}
		fmt.Fprintf(output, "Entry %d, term %d: %s\n%s", entry.Index, entry.Term, description, hex.Dump(entry.Data))
	}
}
