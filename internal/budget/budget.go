// Package budget shares a host's byte limit fairly among its groups.
package budget

// Fits reports whether a group that holds groupBytes may take addedBytes more, when all groupCount groups together
// hold totalBytes of limitBytes.
//
// A quarter of the limit is reserved in equal shares, so that no number of stuck groups can starve another. Of the
// rest, a group may hold at most as much as remains free, so that the first stuck group leaves half for the others.
func Fits(limitBytes, groupCount, totalBytes, groupBytes, addedBytes int) bool {
	reservedBytes := limitBytes / 4
	return totalBytes+groupBytes+addedBytes <= limitBytes-reservedBytes ||
		groupBytes+addedBytes <= reservedBytes/max(groupCount, 1)
}
