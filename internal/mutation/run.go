package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// defect replaces the only occurrence of original in file, which is relative to the directory internal.
type defect struct{ name, file, original, replacement string }

const simulatorPackage, integrationPackage = "internal/sim", "test/integration"

func (d *defect) getPath() string { return filepath.Join("internal", d.file) }

// getTestPackage returns the directory of the tests that must catch the defect.
func (d *defect) getTestPackage() string {
	if slices.Contains(unitDefects, *d) {
		return filepath.Dir(d.getPath())
	}
	if slices.Contains(wholeHostDefects, *d) {
		return integrationPackage
	}
	return simulatorPackage
}

// apply returns the source of the defect's file with the defect in it.
func (d *defect) apply(source string) (string, error) {
	if count := strings.Count(source, d.original); count != 1 {
		return "", fmt.Errorf("internal/%s has %d occurrences of %q, expected 1", d.file, count, d.original)
	}
	return strings.Replace(source, d.original, d.replacement, 1), nil
}

// stage is one run of a test binary.
type stage struct {
	arguments []string
	// usesAllCores is for the long stages, which few defects reach.
	usesAllCores bool
}

func selectFunction(name string) string { return "-test.run=^" + name + "$" }

// listSeedStages returns the stage for the seeds after previous up to last, unless the limit of seeds leaves none.
func (o *options) listSeedStages(previous, last int) []stage {
	if last = min(last, o.seedCount); last <= previous {
		return nil
	}
	return []stage{{
		arguments:    []string{selectFunction("TestSeeds"), fmt.Sprint("-first-seed=", previous+1), fmt.Sprint("-seeds=", last-previous)},
		usesAllCores: previous > 0,
	}}
}

// listStages returns the runs of the binary of testPackage, the cheapest first. firstFunction may be empty.
func (o *options) listStages(testPackage, firstFunction string) []stage {
	const quickSeedCount, commonSeedCount = 50, 200
	const skipSeeds = "-test.skip=^Test(Seed|StateMachineSeeds|Scale)"
	var first []stage
	if firstFunction != "" && firstFunction != "TestSeeds" { // which the simulator's stages begin with anyway
		first = []stage{{arguments: []string{selectFunction(firstFunction)}}}
	}
	switch {
	case testPackage == integrationPackage:
		return append(first, stage{arguments: []string{"-test.run=" + wholeHostTests}})
	case testPackage != simulatorPackage:
		return append(first, stage{})
	case o.isSeedsOnly:
		return o.listSeedStages(0, o.seedCount)
	}
	return slices.Concat(first, o.listSeedStages(0, quickSeedCount),
		[]stage{{arguments: []string{skipSeeds, "-script-seeds=1"}}},
		o.listSeedStages(quickSeedCount, commonSeedCount),
		[]stage{
			{arguments: []string{skipSeeds}, usesAllCores: true},
			{arguments: []string{selectFunction("Test(StateMachineSeeds|SeedsWithSharedBatches)")}, usesAllCores: true},
		},
		o.listSeedStages(commonSeedCount, o.seedCount))
}

// failure is the first violation or failed assertion that a test reported.
type failure struct {
	function     string // the test function, without a subtest
	seed         string // empty outside the simulator
	rule, detail string
}

func (f *failure) describeTest() string {
	test, _, _ := strings.Cut(strings.TrimPrefix(f.function, "Test"), "_")
	if f.seed == "" {
		return test
	}
	return test + ", seed " + f.seed
}

// getControlStage returns the stage that repeats the failed test.
func (f *failure) getControlStage() stage {
	arguments := []string{selectFunction(f.function)}
	if f.function == "TestSeeds" {
		arguments = append(arguments, "-first-seed="+f.seed, "-seeds=1")
	}
	return stage{arguments: arguments}
}

var (
	violationPattern = regexp.MustCompile(`--- FAIL: (\w+).*\n.*?seed (\d+): \[(.+?)\] at \S+: (.*)`)
	assertionPattern = regexp.MustCompile(`--- FAIL: (Test\w+).*\n(?:\s*--- FAIL.*\n)*\s*\w+\.go:\d+: (.*)`)
)

// parseFailure returns nil unless output reports a violation of the simulator's rules, or in another testPackage a failed
// assertion. A crash or a timeout of the test binary is neither.
func parseFailure(testPackage, output string) *failure {
	if testPackage == simulatorPackage {
		if match := violationPattern.FindStringSubmatch(output); match != nil {
			return &failure{function: match[1], seed: match[2], rule: match[3], detail: match[4]}
		}
	} else if match := assertionPattern.FindStringSubmatch(output); match != nil {
		return &failure{function: match[1], rule: "assertion", detail: match[2]}
	}
	return nil
}

// runner builds and runs the test binaries. Its methods may be called concurrently.
type runner struct {
	*options
	directory string
	separate  map[defect]overlay
	// sharedBinaries builds the binary with the shared overlay once for each test package.
	sharedBinaries map[string]func() (string, error)
	// controls has a func() error for each control run, because one test can catch many defects.
	controls sync.Map
}

func newRunner(o *options, directory string, defects []defect) (*runner, error) {
	shared, separate, err := buildOverlays(defects)
	r := &runner{options: o, directory: directory, separate: separate, sharedBinaries: map[string]func() (string, error){}}
	for _, d := range defects {
		testPackage := d.getTestPackage()
		r.sharedBinaries[testPackage] = sync.OnceValues(func() (string, error) { return r.buildBinary(testPackage, shared) })
	}
	return r, err
}

func (r *runner) buildBinary(testPackage string, files overlay) (string, error) {
	directory, err := os.MkdirTemp(r.directory, "")
	if err != nil {
		return "", err
	}
	index, err := files.write(directory)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(directory, "mutated.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary, "-overlay", index, "./"+testPackage)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build: %w\n%.1000s", err, output)
	}
	return binary, nil
}

var errSurvived = errors.New("SURVIVED")

// catchDefect runs the stages with d until one reports a failure, and checks that this test passes without d.
func (r *runner) catchDefect(d defect, firstFunction string) (*failure, error) {
	testPackage := d.getTestPackage()
	binary, err := r.sharedBinaries[testPackage]()
	if files := r.separate[d]; files != nil && err == nil {
		binary, err = r.buildBinary(testPackage, files)
	}
	if err != nil {
		return nil, err
	}
	errs := []error{errSurvived}
	for _, s := range r.listStages(testPackage, firstFunction) {
		output, err := s.runBinary(binary, testPackage, d.name)
		if f := parseFailure(testPackage, output); f != nil {
			return f, r.runControl(testPackage, f.getControlStage())
		} else if err != nil {
			errs = append(errs, fmt.Errorf("%v failed without a violation: %w\n%.2000s", s.arguments, err, output))
		}
	}
	return nil, errors.Join(errs...)
}

// runControl returns an error unless s passes without a defect.
func (r *runner) runControl(testPackage string, s stage) error {
	control, _ := r.controls.LoadOrStore(fmt.Sprint(testPackage, s.arguments), sync.OnceValue(func() error {
		binary, err := r.sharedBinaries[testPackage]()
		if err != nil {
			return err
		}
		if output, err := s.runBinary(binary, testPackage, ""); err != nil {
			return fmt.Errorf("%v fails without the defect too: %w\n%.2000s", s.arguments, err, output)
		}
		return nil
	}))
	return control.(func() error)()
}

func (s stage) runBinary(binary, testPackage, defectName string) (string, error) {
	command := exec.Command(binary, append([]string{"-test.failfast", "-test.timeout=10m"}, s.arguments...)...)
	command.Dir = testPackage
	threadCount := 2
	if s.usesAllCores {
		threadCount = runtime.GOMAXPROCS(0)
	}
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threadCount), defectVariable+"="+defectName)
	output := &testOutput{command: command, stopsAtViolation: testPackage == simulatorPackage}
	command.Stdout, command.Stderr = output, output
	err := command.Run()
	return output.text.String(), err
}

// testOutput collects the output of command. It can kill the process at the first violation, because -test.failfast
// still runs every parallel test.
type testOutput struct {
	command          *exec.Cmd
	stopsAtViolation bool
	text             strings.Builder
}

func (o *testOutput) Write(data []byte) (int, error) {
	o.text.Write(data)
	if text := o.text.String(); o.stopsAtViolation && strings.HasSuffix(text, "\n") && violationPattern.MatchString(text) {
		_ = o.command.Process.Kill() // it may have exited
	}
	return len(data), nil
}
