package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// defect replaces the only occurrence of original in file, which is relative to the directory internal.
type defect struct{ name, file, original, replacement string }

const simulatorPackage, integrationPackage = "internal/sim", "test/integration"

// getTestPackage returns the directory of the tests that must catch the defect.
func (d *defect) getTestPackage() string {
	if slices.Contains(unitDefects, *d) {
		return filepath.Join("internal", filepath.Dir(d.file))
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

// writeOverlay writes the files for "go build -overlay" to directory, and returns the path of the index.
func (d *defect) writeOverlay(directory string) (string, error) {
	path := filepath.Join("internal", d.file)
	source, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	mutated, err := d.apply(string(source))
	if err != nil {
		return "", err
	}
	sourcePath, indexPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	index, err := json.Marshal(map[string]map[string]string{"Replace": {path: sourcePath}})
	err = errors.Join(err, os.WriteFile(sourcePath, []byte(mutated), 0o600), os.WriteFile(indexPath, index, 0o600))
	return indexPath, err
}

// listStages returns the arguments of each run of the simulator's test binary, the cheapest first.
func listStages(seedCount int, seedsOnly bool) [][]string {
	const quickSeedCount, commonSeedCount = 50, 200
	listSeedStages := func(previous, last int) [][]string {
		if last = min(last, seedCount); last <= previous {
			return nil
		}
		return [][]string{{"-test.run=^TestSeeds$", fmt.Sprint("-first-seed=", previous+1), fmt.Sprint("-seeds=", last-previous)}}
	}
	if seedsOnly {
		return listSeedStages(0, seedCount)
	}
	const skipSeeds = "-test.skip=^Test(Seed|StateMachineSeeds|Scale)"
	return slices.Concat(listSeedStages(0, quickSeedCount), [][]string{{skipSeeds, "-script-seeds=1"}},
		listSeedStages(quickSeedCount, commonSeedCount), [][]string{{skipSeeds}, {"-test.run=^TestStateMachineSeeds$"}},
		listSeedStages(commonSeedCount, seedCount))
}

// failure is the first violation that a test reported.
type failure struct {
	function           string // the test function, without a subtest
	test, rule, detail string
}

var violationPattern = regexp.MustCompile(`--- FAIL: (\S+).*\n.*?(seed \d+): \[(.+?)\] at \S+: (.*)`)

// parseFailure returns nil unless output reports a violation. A crash or a timeout of the test binary is not one.
func parseFailure(output string) *failure {
	match := violationPattern.FindStringSubmatch(output)
	if match == nil {
		return nil
	}
	test, _, _ := strings.Cut(strings.TrimPrefix(match[1], "Test"), "_")
	function, _, _ := strings.Cut(match[1], "/")
	return &failure{function: function, test: test + ", " + match[2], rule: match[3], detail: match[4]}
}

var assertionPattern = regexp.MustCompile(`--- FAIL: Test(\S+).*\n(?:\s*--- FAIL.*\n)*\s*\w+\.go:\d+: (.*)`)

// parseAssertionFailure returns nil unless output reports a failed assertion.
func parseAssertionFailure(output string) *failure {
	match := assertionPattern.FindStringSubmatch(output)
	if match == nil {
		return nil
	}
	return &failure{function: "Test" + match[1], test: match[1], rule: "assertion", detail: match[2]}
}

// runTests builds the tests of testPackage, with d if that is not nil, and runs them until one reports a violation. It
// begins with firstFunction, unless that is empty.
func (o *options) runTests(testPackage string, d *defect, firstFunction string, threadCount int) (result *failure, err error) {
	stages, parseOutput := [][]string{nil}, parseAssertionFailure
	switch testPackage {
	case simulatorPackage:
		stages, parseOutput = o.simulatorStages, parseFailure
	case integrationPackage:
		stages = [][]string{{"-test.run=" + wholeHostTests}}
	}
	// The stages limit the number of seeds of TestSeeds, and begin with it anyway.
	if firstFunction != "" && firstFunction != "TestSeeds" {
		stages = slices.Concat([][]string{{"-test.run=^" + firstFunction + "$"}}, stages)
	}
	directory, err := os.MkdirTemp("", "termraft-mutation-")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	binary := filepath.Join(directory, "mutated.test")
	arguments := []string{"test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary}
	if d != nil {
		overlay, err := d.writeOverlay(directory)
		if err != nil {
			return nil, err
		}
		arguments = append(arguments, "-overlay", overlay)
	}
	if output, err := exec.Command("go", append(arguments, "./"+testPackage)...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("build: %w\n%s", err, output)
	}
	for _, stage := range stages {
		command := exec.Command(binary, append([]string{"-test.failfast", "-test.timeout=10m"}, stage...)...)
		command.Dir = testPackage
		command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threadCount))
		output := &testOutput{command: command, stopsAtViolation: testPackage == simulatorPackage}
		command.Stdout, command.Stderr = output, output
		if err := command.Run(); err != nil {
			if result = parseOutput(output.text.String()); result == nil {
				return nil, fmt.Errorf("tests failed without a violation: %w\n%.2000s", err, output.text.String())
			}
			break
		}
	}
	return result, nil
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
	if text := o.text.String(); o.stopsAtViolation && strings.HasSuffix(text, "\n") && parseFailure(text) != nil {
		_ = o.command.Process.Kill() // it may have exited
	}
	return len(data), nil
}
