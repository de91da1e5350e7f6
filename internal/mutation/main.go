// Command mutation shows that the tests can fail. It builds the simulator's tests, or a package's own, once for each
// deliberate defect, with the defect applied through a build overlay, and prints the test and the rule that catch it.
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

type options struct {
	pattern                      string
	isChangedOnly, updatesRecord bool
	simulatorStages              [][]string
}

func main() {
	var o options
	flag.StringVar(&o.pattern, "run", "", "regular expression that selects defects by name")
	flag.BoolVar(&o.isChangedOnly, "changed", false, "omit the defects whose file is as it was when they were last recorded")
	flag.BoolVar(&o.updatesRecord, "record", false, "record the caught defects in "+recordPath)
	seedCount := flag.Int("seeds", 3000, "number of seeds that a defect may survive")
	seedsOnly := flag.Bool("seeds-only", false, "omit the scripted tests, to measure the random schedules alone")
	flag.Parse()
	o.simulatorStages = listStages(*seedCount, *seedsOnly)
	if err := o.checkDefects(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func listDefects() []defect { return slices.Concat(defects, unitDefects) }

// selectDefects returns the defects to run, and their fingerprints.
func (o *options) selectDefects(caught record) (selected []defect, fingerprints map[string]string, err error) {
	selector, err := regexp.Compile(o.pattern)
	if err != nil {
		return nil, nil, fmt.Errorf("-run %q: %w", o.pattern, err)
	}
	selected = slices.DeleteFunc(listDefects(), func(d defect) bool { return !selector.MatchString(d.name) })
	if len(selected) == 0 {
		return nil, nil, fmt.Errorf("-run %q matches no defect", o.pattern)
	}
	fingerprints = map[string]string{}
	for _, d := range selected {
		if fingerprints[d.name], err = d.computeFingerprint(); err != nil {
			return nil, nil, err
		}
	}
	isUnchanged := func(d defect) bool { return o.isChangedOnly && caught[d.name].fingerprint == fingerprints[d.name] }
	return slices.DeleteFunc(selected, isUnchanged), fingerprints, nil
}

func (o *options) checkDefects() error {
	text, err := os.ReadFile(recordPath)
	if err != nil {
		return err
	}
	caught := parseRecord(string(text))
	selected, fingerprints, err := o.selectDefects(caught)
	if err != nil {
		return err
	}
	if err := o.checkUnmodifiedCode(selected); err != nil {
		return err
	}
	failures, errs := make([]*failure, len(selected)), make([]error, len(selected))
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	var workers sync.WaitGroup
	for i := range selected {
		slots <- struct{}{}
		workers.Go(func() {
			failures[i], errs[i] = o.runTests(selected[i].getTestPackage(), &selected[i], caught[selected[i].name].function, 2)
			<-slots
		})
	}
	workers.Wait()
	if o.updatesRecord {
		for i, d := range selected {
			if delete(caught, d.name); failures[i] != nil {
				caught[d.name] = recordLine{fingerprint: fingerprints[d.name], function: failures[i].function}
			}
		}
		err = os.WriteFile(recordPath, []byte(caught.format(listDefects())), 0o644)
	}
	return errors.Join(err, printResults(selected, failures, errs))
}

// checkUnmodifiedCode is the control. It also fills the build cache.
func (o *options) checkUnmodifiedCode(selected []defect) error {
	var packages []string
	for _, d := range selected {
		packages = append(packages, d.getTestPackage())
	}
	slices.Sort(packages)
	for _, testPackage := range slices.Compact(packages) {
		if failure, err := o.runTests(testPackage, nil, "", runtime.GOMAXPROCS(0)); err != nil {
			return fmt.Errorf("unmodified code: %w", err)
		} else if failure != nil {
			return fmt.Errorf("unmodified code fails %s: [%s] %s", failure.test, failure.rule, failure.detail)
		}
	}
	return nil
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
