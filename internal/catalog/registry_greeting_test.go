package catalog

import (
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestAlternatingAddressesAreReportedOnceAsADuplicateID(t *testing.T) {
	reportCount := 0
	config := RegistryConfig{Host: 1, OnChange: func() {}}
	config.OnDuplicateID = func(wire.HostID, string, string) { reportCount++ }
	registry, err := NewRegistry(config, &wire.HostState{})
	if err != nil {
		t.Fatal(err)
	}
	for index, step := range []struct {
		address       string
		expectedCount int
	}{{"a:1", 0}, {"a:1", 0}, {"b:1", 0}, {"c:1", 0}, {"c:1", 0}, {"b:1", 1}, {"c:1", 1}, {"b:1", 1}} {
		err := registry.CheckGreeting(2, encodeJSON(&greeting{Address: step.address}))
		if err != nil || reportCount != step.expectedCount {
			t.Fatalf("greeting %d gives error %v and %d reports, expected %d", index, err, reportCount, step.expectedCount)
		}
	}
}
