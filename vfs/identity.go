package vfs

import "math"

// Identity distinguishes a file from its copies. Compare two with [Identity.DiffersFrom], because a filesystem may
// renumber its inodes, or start or cease to report birth times.
type Identity struct {
	// Inode is zero if it is unknown, or may change at a remount.
	Inode uint64
	// BirthTime is in nanoseconds. If the filesystem does not record it, it holds the inode's 32-bit generation number.
	// It is zero if both are unknown.
	BirthTime int64
}

func (i Identity) hasGeneration() bool { return i.BirthTime > 0 && i.BirthTime <= math.MaxUint32 }

func (i Identity) hasTimestamp() bool { return i.BirthTime != 0 && !i.hasGeneration() }

// DiffersFrom reports whether i and other belong to different files. Only the fields that are valid in both count.
func (i Identity) DiffersFrom(other Identity) bool {
	inodeDiffers := i.Inode != 0 && other.Inode != 0 && i.Inode != other.Inode
	switch {
	case i.hasTimestamp() && other.hasTimestamp():
		return i.BirthTime != other.BirthTime || inodeDiffers && canCopyBirthTime
	case i.hasGeneration() && other.hasGeneration():
		return i.BirthTime != other.BirthTime || inodeDiffers
	case i.BirthTime == 0 && other.BirthTime == 0:
		return false // nothing shows that the filesystem stores its inode numbers
	}
	return inodeDiffers
}
