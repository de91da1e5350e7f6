// Command mutation shows that the simulator's checks can fail. It builds the simulator's tests once for each deliberate
// defect, with the defect applied through a build overlay, and prints the test and the rule that catch it.
//
// It fails if a defect survives, if a defect's text no longer matches the source, or if the unmodified code fails.
// Run it from the repository root.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"text/tabwriter"
)

func main() {
	pattern := flag.String("run", "", "regular expression that selects defects by name")
	seedCount := flag.Int("seeds", 3000, "number of seeds that a defect may survive")
	seedsOnly := flag.Bool("seeds-only", false, "omit the scripted tests, to measure the random schedules alone")
	flag.Parse()
	if err := checkDefects(*pattern, listStages(*seedCount, *seedsOnly)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func checkDefects(pattern string, stages [][]string) error {
	selector, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run %q: %w", pattern, err)
	}
	selected := slices.DeleteFunc(slices.Clone(defects), func(d defect) bool { return !selector.MatchString(d.name) })
	if len(selected) == 0 {
		return fmt.Errorf("-run %q matches no defect", pattern)
	}
	// The control runs first, which also fills the build cache.
	if failure, err := runTests(nil, stages, runtime.GOMAXPROCS(0)); err != nil {
		return fmt.Errorf("unmodified code: %w", err)
	} else if failure != nil {
		return fmt.Errorf("unmodified code fails %s: [%s] %s", failure.test, failure.rule, failure.detail)
	}
	failures, errs := make([]*failure, len(selected)), make([]error, len(selected))
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for i := range selected {
		slots <- struct{}{}
		workers.Go(func() {
			failures[i], errs[i] = runTests(&selected[i], stages, 2)
			<-slots
		})
	}
	workers.Wait()
	return printResults(selected, failures, errs)
}

func printResults(selected []defect, failures []*failure, errs []error) error {
	table, caughtCount := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0), 0
	text := "DEFECT\tRULE\tTEST\tDETAIL\n"
	for i, f := range failures {
		switch name := selected[i].name; {
		case errs[i] != nil:
			errs[i] = fmt.Errorf("defect %q: %w", name, errs[i])
		case f == nil:
			errs[i] = fmt.Errorf("defect %q SURVIVED", name)
		default:
			caughtCount++
			text += fmt.Sprintf("%s\t%s\t%s\t%.70s\n", name, f.rule, f.test, f.detail)
		}
	}
	_, err := fmt.Fprintf(table, "%s%d of %d defects caught\n", text, caughtCount, len(selected))
	return errors.Join(append(errs, err, table.Flush())...)
}
