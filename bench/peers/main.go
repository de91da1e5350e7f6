//go:build linux

// Command peers runs the same workload through termraft, other Raft libraries and a protocol-free floor, checks the
// results, and prints a comparison. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/driver"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

const synopsis = `Usage:
  peers [flags]
        run five hosts on this machine
  peers machine -machines A,B,C,D,E -index I -start-at TIME -output DIRECTORY [flags]
        run one host; give every machine the same arguments, except for -index and directories
  peers merge [-timeline] FILE...
        check the five machines' result files, and print their tables
Flags:
`

func main() {
	host.ServeIfRequested()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// With a handler, a closed output pipe does not terminate the process before it removes the hosts' data.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	err := runCommand(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "peers:", err)
		os.Exit(1)
	}
}

// arguments is the parsed command line.
type arguments struct {
	options       driver.Options
	workloadNames []string
	// workload receives the flags that override a workload's settings.
	workload driver.Workload
	// machine is nil unless the subcommand is machine.
	machine *driver.MachineOptions
}

func runCommand(ctx context.Context, commandLine []string, tables, progress io.Writer) error {
	if len(commandLine) > 0 && commandLine[0] == "merge" {
		return runMerge(commandLine[1:], tables, progress)
	}
	common, err := parseArguments(commandLine, driver.Workload{}, progress)
	if err != nil {
		return err
	}
	common.options.Tables, common.options.Progress = log.New(tables, "", 0), log.New(progress, "", 0)
	var workloads []driver.Workload
	for _, name := range common.workloadNames {
		defaults, err := driver.FindWorkload(name)
		if err != nil {
			return err
		}
		specific, err := parseArguments(commandLine, defaults, progress)
		if err != nil {
			return err
		}
		workloads = append(workloads, specific.workload)
	}
	if common.machine != nil {
		return driver.RunMachine(ctx, common.options, *common.machine, workloads)
	}
	var failures []error
	for _, workload := range workloads {
		if ctx.Err() == nil {
			failures = append(failures, driver.RunWorkload(ctx, common.options, workload))
		}
	}
	return errors.Join(failures...)
}

func runMerge(commandLine []string, tables, progress io.Writer) error {
	options := driver.Options{Tables: log.New(tables, "", 0), Progress: log.New(progress, "", 0)}
	flags := newFlagSet(&options, progress)
	if err := flags.Parse(commandLine); err != nil {
		return err
	}
	return driver.MergeMachines(options, flags.Args())
}

// newFlagSet returns the flags that all subcommands have.
func newFlagSet(options *driver.Options, output io.Writer) *flag.FlagSet {
	flags := flag.NewFlagSet("peers", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.Usage = func() {
		_, _ = io.WriteString(output, synopsis)
		flags.PrintDefaults()
	}
	flags.BoolVar(&options.PrintTimeline, "timeline", false, "print a per-second table of each trial")
	return flags
}

func defineMachineFlags(flags *flag.FlagSet) *driver.MachineOptions {
	machine := &driver.MachineOptions{}
	flags.Func("machines", "comma-separated `addresses` of the five machines, without ports", func(text string) error {
		machine.Machines = strings.Split(text, ",")
		return nil
	})
	flags.IntVar(&machine.Index, "index", -1, "this machine's index in -machines, from 0")
	flags.Func("start-at", "`time` of the first trial, in RFC 3339 format or as Unix seconds", func(text string) error {
		if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
			machine.StartTime = time.Unix(seconds, 0)
			return nil
		}
		return machine.StartTime.UnmarshalText([]byte(text))
	})
	flags.IntVar(&machine.BasePort, "base-port", 7600, "TCP port of the first trial; each further trial uses the next")
	flags.DurationVar(&machine.SetupTime, "setup-time", 10*time.Second, "time to start hosts and assign leaders")
	flags.DurationVar(&machine.DrainTime, "drain-time", 10*time.Second, "time for replicas to converge after the load")
	return machine
}

// parseArguments parses commandLine, with defaults as the value of each workload setting that it omits.
func parseArguments(commandLine []string, defaults driver.Workload, output io.Writer) (arguments, error) {
	parsed := arguments{workloadNames: []string{"calm"}, workload: defaults}
	flags := newFlagSet(&parsed.options, output)
	if len(commandLine) > 0 && commandLine[0] == "machine" {
		parsed.machine = defineMachineFlags(flags)
		commandLine = commandLine[1:]
	}
	defineList := func(target *[]string, name, usage string) {
		flags.Func(name, usage, func(text string) error {
			*target = strings.Split(text, ",")
			return nil
		})
	}
	workloadUsage := "comma-separated `names` (default calm), which set the defaults of the load:"
	for _, workload := range driver.ListWorkloads() {
		workloadUsage += fmt.Sprintf("\n  %-14s %s", workload.Name, workload.Description)
	}
	defineList(&parsed.workloadNames, "workload", workloadUsage)
	defineList(&parsed.workload.Systems, "systems",
		fmt.Sprintf("comma-separated `names` from %v; NAME@EXECUTABLE uses another build", systems.ListNames()))

	config := &parsed.workload.Config
	flags.Float64Var(&config.Rate, "rate", config.Rate,
		"proposals/s over all hosts; the first rate of max-rate; replaces the search of overload and sustained-rate")
	flags.IntVar(&config.Window, "window", config.Window, "closed loop: outstanding proposals per proposing host")
	flags.IntVar(&config.GroupCount, "groups", config.GroupCount, "number of groups")
	flags.IntVar(&config.PayloadBytes, "payload", config.PayloadBytes, "bytes per proposal, at least 16")
	flags.Float64Var(&config.ZipfExponent, "zipf", config.ZipfExponent, "skew of the groups' load; 0 is uniform")
	flags.BoolVar(&config.Forward, "forward", config.Forward, "propose on random replicas instead of the leader")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "measured time per trial")
	flags.DurationVar(&config.WarmUp, "warm-up", config.WarmUp, "unmeasured load before each trial")
	flags.DurationVar(&config.MinimumSleep, "generator-sleep", config.MinimumSleep, "shortest sleep of the generator")
	flags.StringVar(&config.VolumeName, "volume", "", "`name` of each host's emulated volume, cloud or nvme; use -data on a tmpfs")

	options := &parsed.options
	flags.IntVar(&options.RoundCount, "rounds", 3, "number of times that each system runs, alternately")
	flags.IntVar(&options.FirstCore, "first-core", 0, "first of the cores to which the hosts are pinned")
	if parsed.machine == nil {
		flags.Func("cores", "core `count` of every host (default 2), or five comma-separated counts", func(text string) error {
			options.CoreCounts = nil
			for field := range strings.SplitSeq(text, ",") {
				count, err := strconv.Atoi(field)
				if err != nil {
					return err
				}
				options.CoreCounts = append(options.CoreCounts, count)
			}
			return nil
		})
	}
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first round's arrivals")
	flags.DurationVar(&options.StartTimeout, "start-timeout", 2*time.Minute, "limit for electing and assigning leaders")
	flags.StringVar(&options.DataDirectory, "data", os.TempDir(), "`directory` on the disk to measure; a tmpfs only with -volume")
	flags.StringVar(&options.OutputDirectory, "output", "", "`directory` for the hosts' profiles and logs")
	defineList(&options.Profiles, "profile", fmt.Sprintf("comma-separated `names` from %v", host.ProfileNames))
	flags.StringVar(&options.HostEnvironment, "host-env", "", "space-separated `NAME=VALUE` pairs for the hosts")
	if err := flags.Parse(commandLine); err != nil {
		return arguments{}, err
	}
	if flags.NArg() > 0 {
		return arguments{}, fmt.Errorf("unexpected argument %q: select workloads with -workload", flags.Arg(0))
	}
	return parsed, nil
}
