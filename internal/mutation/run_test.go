package main

import (
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestEveryDefectMatchesItsSourceAndCompiles(t *testing.T) {
	t.Chdir("../..")
	names, packages := map[string]bool{}, map[string]bool{}
	for _, d := range listDefects() {
		if names[d.name] {
			t.Errorf("two defects have the name %q", d.name)
		}
		names[d.name], packages["./"+filepath.Dir(d.getPath())] = true, true
	}
	shared, _, err := buildOverlays(listDefects())
	if err != nil {
		t.Fatal(err)
	}
	index, err := shared.write(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	arguments := slices.AppendSeq([]string{"build", "-overlay", index}, maps.Keys(packages))
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		t.Errorf("build: %v\n%s", err, output)
	}
}

func TestVariantReplacesItsFunctionOnlyWhileItIsActive(t *testing.T) {
	const source = "package p\nconst limit = 3\nfunc (s *set) add(a int, b ...int) int { return a + 1 }\nfunc skip(_ int) { print(2) }\n"
	d := defect{name: "subtracts", original: "a + 1", replacement: "a - 100"}
	v, err := d.buildVariant(source, 7)
	if err != nil {
		t.Fatal(err)
	}
	const expected = `package p
const limit = 3
func (s *set) add(a int, b ...int) int {if activeDefect == "subtracts" { return s.addWithDefect7(a, b...) }; return a + 1 }
func skip(_ int) { print(2) }

//line defect "subtracts":1
func (s *set) addWithDefect7(a int, b ...int) int { return a - 100 }
`
	if actual := insertVariants(source, []*variant{v}); actual != expected {
		t.Errorf("the source is\n%s\nexpected\n%s", actual, expected)
	}
	for _, original := range []string{"= 3", "print(2)", "b ...int"} {
		if v, err := (&defect{original: original}).buildVariant(source, 0); v != nil || err != nil {
			t.Errorf("the variant for %q is %v with the error %v, expected neither", original, v, err)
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
	actual := parseFailure(simulatorPackage,
		"--- FAIL: TestF14_Reads/slow (0.1s)\n    a_test.go:9: seed 7: [P6] at 1.5s: stale read\nFAIL\n")
	if expected := (failure{"TestF14_Reads", "7", "P6", "stale read"}); actual == nil || *actual != expected {
		t.Errorf("parseFailure = %+v, expected %+v", actual, expected)
	}
	for _, testPackage := range []string{simulatorPackage, integrationPackage} {
		if actual := parseFailure(testPackage, "panic: test timed out after 10m0s\n"); actual != nil {
			t.Errorf("parseFailure of a timeout = %+v, expected nil", actual)
		}
	}
}

func TestFirstTestsKeepOnlyExistingDefects(t *testing.T) {
	tests := parseFirstTests("TestB vote is lost\nTestA was removed\n")
	if actual, expected := tests.format([]defect{{name: "vote is lost"}}), "TestB vote is lost\n"; actual != expected {
		t.Errorf("the file is %q, expected %q", actual, expected)
	}
}
