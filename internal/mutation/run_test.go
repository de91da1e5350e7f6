package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestEveryDefectMatchesItsSource(t *testing.T) {
	names := map[string]bool{}
	for _, d := range listDefects() {
		if names[d.name] {
			t.Errorf("two defects have the name %q", d.name)
		}
		names[d.name] = true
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
	if expected := (failure{"TestF14_Reads", "F14, seed 7", "P6", "stale read"}); actual == nil || *actual != expected {
		t.Errorf("parseFailure = %+v, expected %+v", actual, expected)
	}
	if actual := parseFailure("panic: test timed out after 10m0s\n"); actual != nil {
		t.Errorf("parseFailure of a timeout = %+v, expected nil", actual)
	}
}

func TestChangedSelectsTheDefectsWhoseFingerprintIsNotRecorded(t *testing.T) {
	t.Chdir("../..")
	o := options{isChangedOnly: true}
	all, fingerprints, err := o.selectDefects(record{})
	if err != nil || len(all) != len(listDefects()) {
		t.Fatalf("an empty record selects %d of %d defects: %v", len(all), len(listDefects()), err)
	}
	caught := record{}
	for name, fingerprint := range fingerprints {
		caught[name] = recordLine{fingerprint: fingerprint, function: "TestSeeds"}
	}
	caught[all[0].name] = recordLine{fingerprint: "outdated", function: "TestSeeds"}
	caught = parseRecord(caught.format(all))
	if selected, _, err := o.selectDefects(caught); err != nil || len(selected) != 1 || selected[0] != all[0] {
		t.Errorf("selected %v with the error %v, expected only %q", selected, err, all[0].name)
	}
}
