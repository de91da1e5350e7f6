//go:build linux

// Command audit checks termraft's promises from outside: it runs host processes under load and faults, records what
// their clients send and receive, and checks the record. See README.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lorimer-scheduling/termraft/test/audit/internal/check"
	"github.com/lorimer-scheduling/termraft/test/audit/internal/node"
)

// hostVariable is set in the environment of a host process.
const hostVariable = "TERMRAFT_AUDIT_HOST"

type options struct {
	firstSeed           uint64
	seedCount, parallel int
	duration            time.Duration
	// electionTimeout and callInterval are drawn from the seed if they are zero.
	electionTimeout, callInterval time.Duration
	outputDirectory               string
	stageNames                    []string
}

func main() {
	runHostIfRequested()
	var o options
	flag.Uint64Var(&o.firstSeed, "seed", rand.Uint64N(1e9), "first seed; random by default")
	flag.IntVar(&o.seedCount, "seeds", 8, "number of consecutive seeds")
	flag.IntVar(&o.parallel, "parallel", 2, "number of seeds that run at once, with five host processes each")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "time of which each stage gets a share for its rounds")
	flag.DurationVar(&o.electionTimeout, "election-timeout", 0, "election timeout; 0 draws 50ms to 1s from the seed")
	flag.DurationVar(&o.callInterval, "call-interval", 0, "mean pause of each client; 0 draws it from the seed")
	flag.StringVar(&o.outputDirectory, "output-directory", os.TempDir(), "parent of the data, records and logs")
	stageList := flag.String("stages", strings.Join(listStageNames(), ","), "stages that each seed runs")
	flag.Parse()
	o.stageNames = strings.Split(*stageList, ",")
	for _, name := range o.stageNames {
		if !slices.Contains(listStageNames(), name) {
			exitWithError(fmt.Errorf("-stages lists %q, expected some of %q", name, listStageNames()))
		}
	}
	if o.seedCount < 1 || o.parallel < 1 || flag.NArg() > 0 {
		exitWithError(fmt.Errorf("-seeds (%d) and -parallel (%d) must be positive, and there must be no argument (%q)",
			o.seedCount, o.parallel, flag.Args()))
	}
	if _, err := runAudit(o, os.Stdout); err != nil {
		exitWithError(err)
	}
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "audit:", err)
	os.Exit(1)
}

func runHostIfRequested() {
	if os.Getenv(hostVariable) == "" {
		return
	}
	if err := node.Run(os.Stdin, os.Stdout); err != nil {
		exitWithError(err)
	}
	os.Exit(0)
}

// runAudit runs all seeds and prints their totals. It keeps the directory of each seed that fails.
func runAudit(o options, output io.Writer) (*check.Report, error) {
	var (
		total = check.NewReport()
		errs  []error
		mutex sync.Mutex
		runs  sync.WaitGroup
		slots = make(chan struct{}, o.parallel)
	)
	for i := range uint64(o.seedCount) {
		slots <- struct{}{}
		runs.Go(func() {
			defer func() { <-slots }()
			seed := o.firstSeed + i
			directory := filepath.Join(o.outputDirectory, fmt.Sprintf("termraft-audit-%d-%d", seed, os.Getpid()))
			settings := drawSettings(seed, o)
			report, err := runSeed(seed, settings, o, directory)
			if err == nil && len(report.Violations) > 0 {
				err = fmt.Errorf("%d violations", len(report.Violations))
			}
			if err == nil {
				err = os.RemoveAll(directory)
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.AddReport(report)
			_, _ = fmt.Fprintf(output, "seed %d: ET %v, TLS %t, %d calls, %d faults, %d%% stalled, %d violations\n",
				seed, settings.ElectionTimeout, settings.UsesTLS(), report.Counts["calls"], report.Counts["faults"],
				100*report.Counts[check.StalledMilliseconds]/max(1, report.Counts[check.ProcessMilliseconds]),
				len(report.Violations))
			printViolations(output, report)
			if err != nil {
				errs = append(errs, fmt.Errorf("seed %d: %w; see %s", seed, err, directory))
			}
		})
	}
	runs.Wait()
	for _, name := range slices.Sorted(maps.Keys(total.Counts)) {
		_, _ = fmt.Fprintf(output, "%10d  %s\n", total.Counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(total.Maxima)) {
		_, _ = fmt.Fprintf(output, "%10.0f  maximum %s\n", total.Maxima[name], name)
	}
	_, _ = fmt.Fprintf(output, "%10d  violations in %d seeds from %d\n",
		len(total.Violations), o.seedCount, o.firstSeed)
	return total, errors.Join(errs...)
}

// printViolations prints the first two violations of each rule.
func printViolations(output io.Writer, report *check.Report) {
	counts := map[string]int{}
	for _, violation := range report.Violations {
		if counts[violation.Rule]++; counts[violation.Rule] <= 2 {
			_, _ = fmt.Fprintf(output, "  %s: %s\n", violation.Rule, violation.Evidence)
		}
	}
}
