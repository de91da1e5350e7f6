package main

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// recordPath holds a line for each defect that was caught: its fingerprint at that time, the test function that caught
// it, and its name.
const recordPath = "internal/mutation/caught.txt"

// record has the lines of recordPath, by the name of their defect.
type record map[string]recordLine

type recordLine struct{ fingerprint, function string }

// computeFingerprint returns a value that changes with the defect and with any part of its file.
func (d *defect) computeFingerprint() (string, error) {
	source, err := os.ReadFile(filepath.Join("internal", d.file))
	sum := sha256.Sum256(fmt.Appendf(source, "%q %q", d.original, d.replacement))
	return fmt.Sprintf("%x", sum[:6]), err
}

func parseRecord(text string) record {
	r := record{}
	for line := range strings.Lines(text) {
		if fields := strings.SplitN(strings.TrimSpace(line), " ", 3); len(fields) == 3 {
			r[fields[2]] = recordLine{fingerprint: fields[0], function: fields[1]}
		}
	}
	return r
}

// format omits the defects that no longer exist.
func (r record) format(existing []defect) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if slices.ContainsFunc(existing, func(d defect) bool { return d.name == name }) {
			fmt.Fprintln(&text, r[name].fingerprint, r[name].function, name)
		}
	}
	return text.String()
}
