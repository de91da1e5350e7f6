package wal

import (
	"runtime"
	"testing"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

// identityMapping turns the identity of a file in a vfs.Memory, which has generation numbers, into the reported one.
type identityMapping func(vfs.Identity) vfs.Identity

func reportGeneration(identity vfs.Identity) vfs.Identity { return identity }

func reportInodeOnly(identity vfs.Identity) vfs.Identity { return vfs.Identity{Inode: identity.Inode} }

func reportTimestamp(identity vfs.Identity) vfs.Identity {
	identity.BirthTime += 1e18
	return identity
}

// setInode also models a copy that is given the inode numbers of its deleted original.
func setInode(mapping identityMapping, inode uint64) identityMapping {
	return func(identity vfs.Identity) vfs.Identity {
		return vfs.Identity{Inode: inode, BirthTime: mapping(identity).BirthTime}
	}
}

type identityFS struct {
	vfs.FS
	mapping identityMapping
	// preservesTimes models a copy tool that restores modification times.
	preservesTimes bool
}

func (f identityFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	info.Identity = f.mapping(info.Identity)
	if f.preservesTimes {
		info.ModificationTime = 1
	}
	return info, err
}

func (f identityFS) requireLoss(t *testing.T, expected wire.Loss) {
	t.Helper()
	requireLoss(t, newTestOptions(f, newRandom(1)), expected)
}

func TestOnlyIdentityFieldsThatAreValidOnBothSidesCount(t *testing.T) {
	type change struct{ before, after identityMapping }
	changes := map[string]change{
		"birth times become zero":         {reportTimestamp, reportInodeOnly},
		"birth times appear":              {reportInodeOnly, reportTimestamp},
		"generations appear":              {reportInodeOnly, reportGeneration},
		"birth times replace generations": {reportGeneration, reportTimestamp},
		"generations replace birth times": {reportTimestamp, reportGeneration},
	}
	if runtime.GOOS == "linux" {
		changes["inodes are renumbered"] = change{reportTimestamp, setInode(reportTimestamp, 1000)}
	}
	for name, c := range changes {
		t.Run(name, func(t *testing.T) {
			memory := newTestMemory()
			identityFS{memory, c.before, true}.requireLoss(t, wire.LossNone)
			identityFS{memory.CloneWithNewIdentity(), c.after, true}.requireLoss(t, wire.LossCopied)
			identityFS{memory, c.after, true}.requireLoss(t, wire.LossNone)
			identityFS{memory, c.before, true}.requireLoss(t, wire.LossNone)
		})
	}
}

func TestRenumberedInodesWithoutBirthTimesAreNoCopy(t *testing.T) {
	memory := newTestMemory()
	for inode := range uint64(3) {
		identityFS{memory, setInode(reportInodeOnly, inode+1), false}.requireLoss(t, wire.LossNone)
	}
	identityFS{memory.CloneWithNewIdentity(), reportInodeOnly, false}.requireLoss(t, wire.LossCopied)
}

func TestBirthTimesThatAppearRevealLaterCopy(t *testing.T) {
	memory := newTestMemory()
	for range 4 { // afterwards a start finds a spare file, and has no other reason to write the metadata
		identityFS{memory, setInode(reportInodeOnly, 1), true}.requireLoss(t, wire.LossNone)
	}
	identityFS{memory, setInode(reportTimestamp, 1), true}.requireLoss(t, wire.LossNone)
	identityFS{memory.CloneWithNewIdentity(), setInode(reportTimestamp, 1), true}.requireLoss(t, wire.LossCopied)
}
