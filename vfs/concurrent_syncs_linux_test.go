package vfs

import "testing"

func TestSyncsOverlapOnlyFromLinux413(t *testing.T) {
	for release, expected := range map[string]bool{
		"3.20.0": false, "4.11.0-14-generic": false, "4.12.14-122.37-default": false, "unknown": false,
		"4.13.0": true, "4.18.0-553.el8_10.x86_64": true, "5.4.0": true, "6.1": true,
	} {
		if actual := reportsErrorsToEveryDescriptor(release); actual != expected {
			t.Errorf("reportsErrorsToEveryDescriptor(%q) = %t, expected %t", release, actual, expected)
		}
	}
}
