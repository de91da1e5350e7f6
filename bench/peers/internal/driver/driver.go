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
	if err := errors.Join(options.prepareOptions(), workload.validateConfig()); err != nil {
		return err
	}
	workload.Config.ChurnGroupCount = min(workload.Config.ChurnGroupCount, workload.Config.GroupCount)
	cores, err := selectCores(options.FirstCore)
	if err != nil {
		return err
	}
	candidates := make([]candidate, len(workload.Systems))
	for index, text := range workload.Systems {
		if candidates[index], err = parseCandidate(text); err != nil {
			return err
		}
		candidates[index].err = candidates[index].CheckSupport(workload.Config)
	}
	var failures []error
	for round := range options.RoundCount {
		for index := range candidates {
			next := &candidates[index]
			if next.err != nil || ctx.Err() != nil {
				continue
			}
			template := trial{
				options: &options, candidate: *next, config: workload.Config, cores: cores,
				name: fmt.Sprintf("%s-%s-round%d", workload.Name, next.label, round+1),
			}
			template.config.Seed = options.Seed + uint64(round)
			if result, err := runRound(ctx, template, workload.procedure); err != nil {
				next.err = fmt.Errorf("%s: %w", template.name, err)
				failures = append(failures, next.err)
				options.Progress.Println(summarizeError(next.err))
			} else {
				next.rounds = append(next.rounds, result)
			}
		}
	}
	printHeading(options, workload, cores)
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
	// For an overload, a configured rate replaces the search.
	overload := template.config
	rate := overload.Rate
	if steps == searchRate || rate == 0 {
		if rounds := template.candidate.rounds; len(rounds) > 0 {
			rate = rounds[len(rounds)-1].searchRate
		}
		if steps == exceedRate {
			template.config.WarmUp, template.config.Duration = searchWarmUp, searchDuration
		}
		best, err := searchHighestRate(cmp.Or(rate, template.candidate.SearchStartRate), measureRate)
		if err != nil || steps == searchRate {
			return best, err
		}
		rate = best.searchRate
	}
	template.config = overload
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
	latency := result.total.Writes.Latency
	next.options.Progress.Printf("%s: %s/s, p50 %s ms, p99 %s ms, p99.9 %s ms, %s cores, others %.1f (took %.1f s)",
		next.name, formatValue(result.getCommitRate()), formatValue(latency.GetPercentile(50)),
		formatValue(latency.GetPercentile(99)), formatValue(latency.GetPercentile(99.9)),
		formatValue(result.getCores()), result.getOtherCores(), time.Since(start).Seconds())
	for _, hostResult := range result.hosts {
		if message := hostResult.Report.FirstError; message != "" {
			next.options.Progress.Printf("  first failed attempt: %s\n", message)
			break
		}
	}
	if next.options.PrintTimeline {
		printTimeline(next.options.Tables, next.name, result)
	}
	return result, nil
}

func printHeading(options Options, workload Workload, cores []int) {
	pinning := fmt.Sprintf("not pinned (%d cores available)", runtime.NumCPU())
	if len(cores) > 0 {
		pinning = fmt.Sprintf("pinned in pairs to cores %v", cores)
	}
	if options.HostEnvironment != "" {
		pinning += ", with " + options.HostEnvironment
	}
	options.Tables.Printf("\n## %s: %s\n\n%s.\n%d hosts, %s; %s. Median (worst) of %d rounds.\n\n", workload.Name,
		workload.Description, workload.describeConfig(), load.HostCount, pinning, runtime.Version(), options.RoundCount)
}

func summarizeError(err error) string {
	line, _, _ := strings.Cut(err.Error(), "\n")
	return line
}
