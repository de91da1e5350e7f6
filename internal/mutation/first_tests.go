package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// firstTestsPath has a line for each defect: the test function that caught it last, and its name. The file only saves
// time. Without a line, or with an outdated one, the command finds a test by itself.
const firstTestsPath = "internal/mutation/first_tests.txt"

// firstTests maps the name of a defect to the test function that runs first for it.
type firstTests map[string]string

func parseFirstTests(text string) firstTests {
	tests := firstTests{}
	for line := range strings.Lines(text) {
		if function, name, ok := strings.Cut(strings.TrimSpace(line), " "); ok {
			tests[name] = function
		}
	}
	return tests
}

// format omits the defects that no longer exist.
func (tests firstTests) format(existing []defect) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		if slices.ContainsFunc(existing, func(d defect) bool { return d.name == name }) {
			fmt.Fprintln(&text, tests[name], name)
		}
	}
	return text.String()
}
