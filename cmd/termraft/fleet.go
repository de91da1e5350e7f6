package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lorimer-scheduling/termraft/internal/fleet"
	"github.com/lorimer-scheduling/termraft/internal/fleet/node"
	"github.com/lorimer-scheduling/termraft/internal/fleet/report"
	"github.com/lorimer-scheduling/termraft/internal/fleet/scenario"
	"github.com/lorimer-scheduling/termraft/internal/history"
)

const fleetDefaultOutput = "fleet-output"

var errFleetFailed = errors.New("the run failed: a promise was broken or evidence is missing")

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Run host processes under load and faults, and check the promises",
	}
	command.AddCommand(newFleetGenerateCommand())
	command.AddCommand(newFleetRunCommand(), newFleetMachineCommand(), newFleetReportCommand(), &cobra.Command{
		Use: fleet.NodeSubcommand, Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return node.Run(command.Context(), os.Stdin, os.Stdout)
		},
	}, &cobra.Command{
		Use: fleet.CleanupSubcommand, Hidden: true,
		RunE: func(_ *cobra.Command, directories []string) error { return fleet.RunCleanup(os.Stdin, directories) },
	})
	return command
}

func newFleetGenerateCommand() *cobra.Command {
	var seed, rate, seconds int
	command := &cobra.Command{
		Use:   "generate --seed N",
		Short: "Print a random degraded-network scenario",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			generated, err := scenario.Generate(int64(seed), float64(rate), scenario.Seconds(seconds))
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(command.OutOrStdout())
			encoder.SetIndent("", "  ")
			return encoder.Encode(generated)
		},
	}
	flags := command.Flags()
	flags.Var(newDecimalValue(&seed, 1), "seed", "the same seed gives the same scenario")
	flags.Var(newDecimalValue(&rate, 10_000), "rate", "reads and writes a second")
	flags.Var(newDecimalValue(&seconds, 8), "duration", "duration of the load, in seconds")
	return command
}

func addFleetFlags(command *cobra.Command, options *fleet.Options) {
	flags := command.Flags()
	flags.StringVar(&options.OutputDirectory, "output", fleetDefaultOutput, "directory for the results and the logs")
	flags.StringVar(&options.DataDirectory, "data", "",
		"directory under which the hosts keep their data during the run (default: the output directory)")
	flags.StringVar(&options.HistoryDirectory, "history", "",
		"directory under which the history is recorded (default: shared memory if it fits, else the data directory)")
	flags.Var(newDecimalValue(&options.CoresPerHost, 0), "cores-per-host",
		"pin each host to this many cores, clients to the rest")
	flags.BoolVar(&options.Profile, "profile", false, "write CPU and heap profiles of each process to OUTPUT/profiles")
}

// completeFleetOptions reads the scenario file in arguments, or selects the demo if there is none.
func completeFleetOptions(command *cobra.Command, options *fleet.Options, arguments []string) (err error) {
	options.Progress = command.ErrOrStderr()
	if options.DataDirectory == "" {
		options.DataDirectory = options.OutputDirectory
	}
	if len(arguments) == 0 {
		options.Scenario = scenario.NewDemo(min(runtime.GOMAXPROCS(0), runtime.NumCPU()))
		return nil
	}
	options.Scenario, err = scenario.ReadFile(arguments[0])
	return err
}

func newFleetRunCommand() *cobra.Command {
	var options fleet.Options
	command := &cobra.Command{
		Use:   "run [SCENARIO.json]",
		Short: "Run a scenario, or a built-in demo, on this machine",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := completeFleetOptions(command, &options, arguments); err != nil {
				return err
			}
			summary, err := fleet.RunLocal(command.Context(), options)
			if err != nil {
				return err
			}
			return writeFleetReport(command, []*report.Summary{summary}, options.OutputDirectory)
		},
	}
	addFleetFlags(command, &options)
	return command
}

func newFleetMachineCommand() *cobra.Command {
	var options fleet.Options
	var membership fleet.Membership
	var startAt, faultTimesPath string
	command := &cobra.Command{
		Use:   "machine SCENARIO.json --machines a,b,c --index I --start-at TIME --data DIR --output DIR",
		Short: "Run one machine's share of a scenario",
		Long: "Run one machine's share of a scenario. Give every machine the same arguments, except for --index, and " +
			"repeat the command to resume after a crash.\nThe hosts listen on all interfaces and accept anyone: use " +
			"a private network.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if membership.StartAt, err = parseFleetStartTime(startAt); err != nil {
				return err
			}
			if err := completeFleetOptions(command, &options, arguments); err != nil {
				return err
			}
			if faultTimesPath != "" {
				if membership.FaultTimes, err = fleet.ReadFaultTimes(faultTimesPath); err != nil {
					return err
				}
			}
			summary, err := fleet.RunMachine(command.Context(), options, membership)
			if err != nil {
				return err
			}
			if membership.DefersCheck {
				command.Println("the run has ended; repeat the command with --fault-times in place of --defer-check")
				return nil
			}
			if len(summary.Violations) > 0 || slices.ContainsFunc(summary.Findings[:], hasFleetFailure) {
				return errFleetFailed
			}
			command.Printf("machine %d found no violation; `fleet report` merges the outputs\n", membership.Index)
			return nil
		},
	}
	addFleetFlags(command, &options)
	flags := command.Flags()
	flags.Var(newStringListValue(&membership.Machines), "machines", "name or address of every machine, in index order")
	flags.Var(newDecimalValue(&membership.Index, 0), "index", "this machine's index in --machines, from 0")
	flags.Var(newDecimalValue(&membership.BasePort, 7400), "base-port",
		"lowest TCP port; each host uses two, or three with state, all below 16384")
	flags.StringVar(&startAt, "start-at", "", "time 0, in RFC 3339 format or as Unix seconds")
	flags.BoolVar(&membership.DefersCheck, "defer-check", false, "keep the history, and check it when the command is repeated")
	flags.StringVar(&faultTimesPath, "fault-times", "", "JSON file with the real times of the external faults")
	command.MarkFlagsMutuallyExclusive("defer-check", "fault-times")
	for _, name := range []string{"machines", "index", "start-at"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func hasFleetFailure(tally history.Tally) bool { return tally.Failed > 0 }

func parseFleetStartTime(text string) (time.Time, error) {
	isHexadecimal := strings.ContainsAny(text, "xX")
	if seconds, err := strconv.ParseFloat(text, 64); err == nil && !isHexadecimal && seconds > 0 && seconds < 1e10 {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	startAt, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return time.Time{}, fmt.Errorf("--start-at is %q: must be Unix seconds or like 2030-01-02T15:04:05Z", text)
	}
	return startAt, nil
}

func newFleetReportCommand() *cobra.Command {
	var outputDirectory string
	command := &cobra.Command{
		Use:   "report DIR... --output DIR",
		Short: "Merge the outputs of a fleet's machines into one report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, directories []string) error {
			summaries, err := report.ReadSummaries(directories)
			if err != nil {
				return err
			}
			return writeFleetReport(command, summaries, outputDirectory)
		},
	}
	command.Flags().StringVar(&outputDirectory, "output", fleetDefaultOutput, "directory for the report")
	return command
}

func writeFleetReport(command *cobra.Command, summaries []*report.Summary, outputDirectory string) error {
	merged, err := report.Merge(summaries)
	if err != nil {
		return err
	}
	if err := errors.Join(merged.Write(outputDirectory), merged.Print(command.OutOrStdout())); err != nil {
		return err
	}
	command.Printf("report.json and report.html are in %s\n", outputDirectory)
	if !merged.Passed {
		return errFleetFailed
	}
	return nil
}
