package main

import "slices"

// unitDefects are in code that the simulator replaces, or that affects only speed. The tests of the defect's own
// package must catch each.
var unitDefects = slices.Concat(
	clientDefects, controlDefects, admissionDefects, plannerDefects, backupDefects, transportDefects, healthDefects,
	roundDefects,
)
