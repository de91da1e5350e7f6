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

// recordPath holds a line for each defect that was caught: its fingerprint at that time, and its name.
const recordPath = "internal/mutation/caught.txt"

// record maps the name of a defect to its fingerprint.
type record map[string]string

// computeFingerprint returns a value that changes with the defect and with any part of its file.
func (d *defect) computeFingerprint() (string, error) {
	source, err := os.ReadFile(filepath.Join("internal", d.file))
	sum := sha256.Sum256(fmt.Appendf(source, "%q %q", d.original, d.replacement))
	return fmt.Sprintf("%x", sum[:6]), err
}

func parseRecord(text string) record {
	r := record{}
	for line := range strings.Lines(text) {
		fingerprint, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		r[name] = fingerprint
	}
	return r
}

// format omits the defects that no longer exist.
func (r record) format(existing []defect) string {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(r)) {
		if slices.ContainsFunc(existing, func(d defect) bool { return d.name == name }) {
			fmt.Fprintln(&text, r[name], name)
		}
	}
	return text.String()
}
