package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryDefectMatchesItsSource(t *testing.T) {
	for _, d := range defects {
		source, err := os.ReadFile(filepath.Join("..", d.file))
		if err == nil {
			_, err = d.apply(string(source))
		}
		if err != nil {
			t.Errorf("defect %q: %v", d.name, err)
		}
	}
}

func TestApplyRequiresOneOccurrence(t *testing.T) {
	d := defect{original: "a", replacement: "b"}
	for source, isValid := range map[string]bool{"": false, "xa": true, "aa": false} {
		if mutated, err := d.apply(source); (err == nil) != isValid || isValid && mutated != "xb" {
			t.Errorf("apply(%q) = %q, %v", source, mutated, err)
		}
	}
}

func TestParseFailure(t *testing.T) {
	actual := parseFailure("--- FAIL: TestF14_Reads (0.1s)\n    a_test.go:9: seed 7: [P6] at 1.5s: stale read\nFAIL\n")
	if expected := (failure{"F14, seed 7", "P6", "stale read"}); actual == nil || *actual != expected {
		t.Errorf("parseFailure = %+v, expected %+v", actual, expected)
	}
	if actual := parseFailure("panic: test timed out after 10m0s\n"); actual != nil {
		t.Errorf("parseFailure of a timeout = %+v, expected nil", actual)
	}
}
