package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestRepeatedFaultEndsAtUntil(t *testing.T) {
	s := mustParseFields(t, `"faults": [
		{"at_s": 2, "kind": "isolate", "hosts": [0], "duration_s": 1, "repeat_every_s": 4, "until_s": 10}]`)
	activity := map[Seconds]bool{-1: false, 1.9: false, 2: true, 3: false, 6.5: true, 7: false, 10.5: false}
	for at, expected := range activity {
		if _, isActive := s.Faults[0].FindWindow(at.Duration()); isActive != expected {
			t.Errorf("active at %v s: %v, expected %v", at, isActive, expected)
		}
	}
	if count, end := len(s.ListWindows()), s.GetFaultsEnd(); count != 2 || end != 7*time.Second {
		t.Errorf("%d windows end at %v, expected 2 that end at 7s", count, end)
	}
}

func TestListEventsOrdersOverlappingFaults(t *testing.T) {
	s := mustParseFields(t, `"faults": [
		{"at_s": 20, "kind": "rolling_restart", "hosts": [3, 1], "duration_s": 8},
		{"at_s": 5, "kind": "rollback", "hosts": [1], "duration_s": 2},
		{"at_s": 4, "kind": "pause", "hosts": [1, 2], "duration_s": 2},
		{"at_s": 9, "kind": "kill", "hosts": [1], "duration_s": 1, "external": true},
		{"at_s": 1, "kind": "isolate", "hosts": [1], "duration_s": 1}]`)
	type step struct {
		at     float64
		action Action
	}
	var steps []step
	for _, event := range s.ListEvents(1) {
		steps = append(steps, step{event.At.Seconds(), event.Action})
	}
	expected := []step{{2, Backup}, {4, Suspend}, {5, Stop}, {6, Resume}, {7, Start}, {24, Restart}}
	if !slices.Equal(steps, expected) || len(s.ListEvents(0)) > 0 {
		t.Errorf("host 1 has the events %v, expected %v; host 0 has %v", steps, expected, s.ListEvents(0))
	}
}

func TestAffectsLink(t *testing.T) {
	for kind, expected := range map[Kind]string{
		Isolate:   "[01 02 03 10 12 13 20 21 30 31]",
		Flaky:     "[01 02 03 10 12 13 20 21 30 31]",
		Partition: "[02 03 12 13 20 21 30 31]",
		OneWay:    "[01 02 03 10 12 13]",
		Bridge:    "[01 10]",
		Kill:      "[]",
	} {
		fault := Fault{Kind: kind, Hosts: []int{0, 1}}
		var links []string
		for link := range 16 {
			if from, to := link/4, link%4; from != to && fault.AffectsLink(from, to) {
				links = append(links, fmt.Sprintf("%d%d", from, to))
			}
		}
		if fmt.Sprint(links) != expected {
			t.Errorf("%s affects the links %v, expected %s", kind, links, expected)
		}
	}
}
