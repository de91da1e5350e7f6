package budget

import (
	"testing"

	"pgregory.net/rapid"
)

func TestFirstGroupLeavesHalfOfTheSharedBytes(t *testing.T) {
	const limitBytes, groupCount = 8000, 100
	heldBytes := 0
	for Fits(limitBytes, groupCount, heldBytes, heldBytes, 10) {
		heldBytes += 10
	}
	if heldBytes != 3000 {
		t.Errorf("the first group holds %d bytes, expected 3000", heldBytes)
	}
}

func TestGroupsStayWithinTheLimitAndKeepTheirReserve(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const limitBytes = 4000
		groups, totalBytes := make([]int, rapid.IntRange(1, 20).Draw(t, "groupCount")), 0
		for range 300 {
			held := &groups[rapid.IntRange(0, len(groups)-1).Draw(t, "group")]
			addedBytes := rapid.IntRange(1, limitBytes/2).Draw(t, "addedBytes")
			if Fits(limitBytes, len(groups), totalBytes, *held, addedBytes) {
				*held, totalBytes = *held+addedBytes, totalBytes+addedBytes
			} else if totalBytes == 0 || *held+addedBytes <= limitBytes/4/len(groups) {
				t.Fatalf("%d bytes are refused to a group that holds %d of %d", addedBytes, *held, totalBytes)
			}
			if totalBytes > limitBytes {
				t.Fatalf("the groups hold %d bytes, over the limit of %d", totalBytes, limitBytes)
			}
		}
	})
}
