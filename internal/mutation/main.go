// Command mutation shows that the tests can fail. It runs the simulator's tests, or a package's own, with each deliberate
// defect, and prints the test and the rule that catch it.
//
// It fails if a defect survives, if a defect's text no longer matches the source, or if the test that catches a defect
// also fails without it. Run it from the repository root.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
)

type options struct {
	pattern                        string
	seedCount                      int
	isSeedsOnly, updatesFirstTests bool
}

func main() {
	var o options
	flag.StringVar(&o.pattern, "run", "", "regular expression that selects defects by name")
	flag.BoolVar(&o.updatesFirstTests, "record", false, "store the test that catches each defect in "+firstTestsPath)
	flag.IntVar(&o.seedCount, "seeds", 10000, "number of seeds that a defect may survive")
	flag.BoolVar(&o.isSeedsOnly, "seeds-only", false, "omit the scripted tests, to measure the random schedules alone")
	flag.Parse()
	if err := o.checkDefects(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func listDefects() []defect { return slices.Concat(defects, unitDefects) }

func (o *options) selectDefects() ([]defect, error) {
	selector, err := regexp.Compile(o.pattern)
	if err != nil {
		return nil, fmt.Errorf("-run %q: %w", o.pattern, err)
	}
	selected := slices.DeleteFunc(listDefects(), func(d defect) bool { return !selector.MatchString(d.name) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("-run %q matches no defect", o.pattern)
	}
	return selected, nil
}

// result has a failure if the defect is caught, and an error otherwise.
type result struct {
	failure  *failure
	err      error
	duration time.Duration
}

func (o *options) checkDefects() (err error) {
	selected, err := o.selectDefects()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(firstTestsPath)
	if err != nil {
		return err
	}
	tests := parseFirstTests(string(text))
	directory, err := os.MkdirTemp("", "termraft-mutation-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r, err := newRunner(o, directory, selected)
	if err != nil {
		return err
	}
	results := make([]result, len(selected))
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for i, d := range selected {
		workers.Go(func() error {
			startedAt := time.Now()
			failure, err := r.catchDefect(d, tests[d.name])
			results[i] = result{failure: failure, err: err, duration: time.Since(startedAt)}
			return nil
		})
	}
	err = workers.Wait()
	if o.updatesFirstTests {
		for i, d := range selected {
			if results[i].err == nil {
				tests[d.name] = results[i].failure.function
			}
		}
		err = os.WriteFile(firstTestsPath, []byte(tests.format(listDefects())), 0o644)
	}
	return errors.Join(err, printResults(selected, results))
}

func printResults(selected []defect, results []result) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	text := "SECONDS\tDEFECT\tRULE\tTEST\tDETAIL\n"
	var errs []error
	for i, r := range results {
		if name, f := selected[i].name, r.failure; r.err != nil {
			errs = append(errs, fmt.Errorf("defect %q: %w", name, r.err))
		} else {
			text += fmt.Sprintf("%.1f\t%s\t%s\t%s\t%.70s\n", r.duration.Seconds(), name, f.rule, f.describeTest(), f.detail)
		}
	}
	_, err := fmt.Fprintf(table, "%s%d of %d defects caught\n", text, len(selected)-len(errs), len(selected))
	return errors.Join(append(errs, err, table.Flush())...)
}
