package main

import (
	"testing"

	"github.com/lorimer-scheduling/termraft"
)

func TestUnitsAreDecimal(t *testing.T) {
	if result := newQuotas().Apply(termraft.Entry{Data: []byte("grant acme 010")}); result != "10" {
		t.Errorf("the result is %v, expected 10", result)
	}
}
