//go:build linux

// Package driver runs workloads: it controls the host processes, checks their results, and prints the tables.
package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/lorimer-scheduling/termraft/bench/peers/internal/host"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/load"
	"github.com/lorimer-scheduling/termraft/bench/peers/internal/systems"
)

// Options are the settings that are independent of the workload.
type Options struct {
	RoundCount int
	FirstCore  int
	// CoreCounts is empty, or has one core count for all hosts, or one for each.
	CoreCounts []int
	// Seed is the seed of the first round. Within a round, all systems get the same requests.
	Seed         uint64
	StartTimeout time.Duration
	// DataDirectory is the parent of the hosts' temporary directories.
	DataDirectory string
	// OutputDirectory, if set, receives the hosts' logs and Profiles.
	OutputDirectory string
	Profiles        []string
	// HostEnvironment is a space-separated list of NAME=VALUE for the hosts.
	HostEnvironment string
	PrintTimeline   bool
	// Tables receives the Markdown output, and Progress one line per trial.
	Tables   *log.Logger
	Progress *log.Logger
}

// candidate is a system, the executable that contains it, and its results so far.
type candidate struct {
	systems.Definition
	label      string
	executable string
	rounds     []*measurement
	// err is the reason why the candidate does not run, or runs no further rounds.
	err error
}

// parseCandidate parses SYSTEM, or SYSTEM@EXECUTABLE for another build of this command.
func parseCandidate(text string) (candidate, error) {
	name, path, hasPath := strings.Cut(text, "@")
	definition, err := systems.FindDefinition(name)
	if err != nil {
		return candidate{}, err
	}
	result := candidate{Definition: definition, label: name}
	if hasPath {
		result.label += "@" + filepath.Base(path)
		result.executable, err = filepath.Abs(path)
	} else {
		result.executable, err = os.Executable()
	}
	return result, err
}

// prepareOptions validates the options, and creates the output directory.
func (o *Options) prepareOptions() (err error) {
	if o.RoundCount < 1 {
		return fmt.Errorf("rounds is %d, expected at least 1", o.RoundCount)
	}
	for _, name := range o.Profiles {
		if !slices.Contains(host.ProfileNames, name) {
			return fmt.Errorf("unknown profile %q: expected one of %v", name, host.ProfileNames)
		}
		if o.OutputDirectory == "" {
			return fmt.Errorf("profile %q requires an output directory", name)
		}
	}
	if o.OutputDirectory == "" {
		return nil
	}
	if o.OutputDirectory, err = filepath.Abs(o.OutputDirectory); err != nil {
		return err
	}
	return os.MkdirAll(o.OutputDirectory, 0o750)
}

// RunWorkload runs the workload's systems alternately for each round, and prints its table. A system that fails runs no
// further rounds, and the error is returned after the table. A system that does not support the workload is omitted.
func RunWorkload(ctx context.Context, options Options, workload Workload) error {
	candidates, err := workload.prepareCandidates()
	if err := errors.Join(options.prepareOptions(), err); err != nil {
		return err
	}
	cores, err := selectCores(options.FirstCore, options.CoreCounts)
	if err != nil {
		return err
	}
	var failures []error
	for round := range options.RoundCount {
		for index := range candidates {
			next := &candidates[index]
			if next.err != nil || ctx.Err() != nil {
				continue
			}
			template := newTrial(&options, workload, *next, round)
			template.cores = cores
			if result, err := runRound(ctx, template, workload.procedure); err != nil {
				next.err = fmt.Errorf("%s: %w", template.name, err)
				failures = append(failures, next.err)
				options.Progress.Println(summarizeError(next.err))
			} else {
				next.rounds = append(next.rounds, result)
			}
		}
	}
	printHeading(options, workload, describePinning(cores))
	printComparison(options.Tables, candidates)
	return errors.Join(append(failures, ctx.Err())...)
}

// runRound runs the trials of one round of one system, and returns the measurement for the table.
func runRound(ctx context.Context, template trial, steps procedure) (*measurement, error) {
	if steps == runOnce {
		if template.config.IsIdle() {
			template.config.WarmUp = max(template.config.WarmUp, template.candidate.IdleWarmUp)
		}
		return runAndPrintTrial(ctx, template)
	}
	measureRate := func(rate float64) (*measurement, error) {
		next := template
		next.config.Rate = rate
		next.name += fmt.Sprintf("-rate%.0f", rate)
		return runAndPrintTrial(ctx, next)
	}
	config := template.config
	rate := config.Rate
	if rounds := template.candidate.rounds; len(rounds) > 0 {
		rate = rounds[len(rounds)-1].searchRate
	}
	// A configured rate replaces a preliminary search. For sustainRate, so does the previous round's rate.
	if steps == searchRate || rate == 0 || steps == exceedRate && config.Rate == 0 {
		if steps != searchRate {
			template.config.WarmUp = searchWarmUp
			template.config.Duration = searchDuration
		}
		best, err := searchHighestRate(cmp.Or(rate, template.candidate.SearchStartRate), measureRate)
		if err != nil || steps == searchRate {
			return best, err
		}
		rate = best.searchRate
	}
	template.config = config
	if steps == sustainRate {
		return confirmRate(rate, measureRate)
	}
	template.config.DisableRetries = true
	result, err := measureRate(rate * overloadFactor)
	if err != nil {
		return nil, err
	}
	result.searchRate = rate
	return result, nil
}

func runAndPrintTrial(ctx context.Context, next trial) (*measurement, error) {
	start := time.Now()
	result, err := next.runTrial(ctx)
	if err != nil {
		return nil, err
	}
	next.printResult(result, fmt.Sprintf(" (took %.1f s)", time.Since(start).Seconds()))
	return result, nil
}

// printResult prints the trial's line of progress, which ends with suffix, and its timeline if that is requested.
func (t *trial) printResult(result *measurement, suffix string) {
	latency := result.total.Writes.Latency
	t.options.Progress.Printf("%s: %s/s, p50 %s ms, p99 %s ms, p99.9 %s ms, %s cores, others %.1f%s",
		t.name, formatValue(result.getCommitRate()), formatValue(latency.GetPercentile(50)),
		formatValue(latency.GetPercentile(99)), formatValue(latency.GetPercentile(99.9)),
		formatValue(result.getCores()), result.getOtherCores(), suffix)
	for _, hostResult := range result.hosts {
		if message := hostResult.Report.FirstError; message != "" {
			t.options.Progress.Printf("  first failed attempt: %s\n", message)
			break
		}
	}
	if t.options.PrintTimeline {
		printTimeline(t.options.Tables, t.name, result)
	}
}

func describePinning(cores [][]int) string {
	if len(cores) == 0 {
		return fmt.Sprintf("not pinned (%d cores available)", runtime.NumCPU())
	}
	return fmt.Sprintf("pinned to cores %v", cores)
}

func printHeading(options Options, workload Workload, placement string) {
	if options.HostEnvironment != "" {
		placement += ", with " + options.HostEnvironment
	}
	options.Tables.Printf("\n## %s: %s\n\n%s.\n%d hosts, %s; %s. Median (worst) of %d rounds.\n\n",
		workload.Name, workload.Description, workload.describeConfig(), load.HostCount, placement, runtime.Version(),
		options.RoundCount)
}

func summarizeError(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}
