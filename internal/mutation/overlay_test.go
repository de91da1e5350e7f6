package main

import "testing"

func TestDefectsMatchTheSource(t *testing.T) {
	t.Chdir("../..")
	if _, _, err := buildOverlays(listDefects()); err != nil {
		t.Fatal(err)
	}
}
