package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lorimer-scheduling/termraft/vfs"
)

const (
	metadataName          = "metadata"
	temporaryMetadataName = "metadata.tmp"
	segmentPrefix         = "segment-"
	markerPrefix          = "progress-"
)

func formatSegmentName(fileNumber uint64) string {
	return fmt.Sprintf("%s%08d", segmentPrefix, fileNumber)
}

// progressMarker is the name of an empty file, which states that a frame was durable. Restoring a backup over the
// directory cannot take the name back: it recreates the backup's marker as a new file.
type progressMarker struct{ frameNumber, segmentNumber uint64 }

func (m progressMarker) formatName() string {
	return fmt.Sprintf("%s%016x-%016x", markerPrefix, m.frameNumber, m.segmentNumber)
}

func (h *frameHeader) getMarker() progressMarker {
	return progressMarker{frameNumber: h.number, segmentNumber: h.segmentNumber}
}

// isBefore reports whether other names a later frame, or a later write of the same frame.
func (m progressMarker) isBefore(other progressMarker) bool {
	return m.frameNumber < other.frameNumber || m.frameNumber == other.frameNumber && m.segmentNumber < other.segmentNumber
}

func selectLaterMarker(first, second progressMarker) progressMarker {
	if first.isBefore(second) {
		return second
	}
	return first
}

// parseNumber returns zero for invalid text. Callers verify a name by formatting it again.
func parseNumber(text string, base int) uint64 {
	number, err := strconv.ParseUint(text, base, 63)
	if err != nil {
		return 0
	}
	return number
}

// directory is a data directory.
type directory struct {
	fs   vfs.FS
	path string
}

// directoryListing holds the files of the log, each kind in ascending order. Other files are ignored.
type directoryListing struct {
	hasMetadata      bool
	hasManifest      bool
	fileNumbers      []uint64
	markers          []progressMarker
	quarantinedNames []string
	peerFileNames    []string
}

func (d directory) joinPath(name string) string { return filepath.Join(d.path, name) }

func (d directory) syncEntries() error { return d.fs.SyncDirectory(d.path) }

func (d directory) removeIfPresent(name string) error {
	if err := d.fs.Remove(d.joinPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (d directory) listFiles() (listing directoryListing, err error) {
	names, err := d.fs.ListDirectory(d.path)
	for _, name := range names {
		if text, found := strings.CutPrefix(name, segmentPrefix); found {
			if number := parseNumber(text, 10); formatSegmentName(number) == name {
				listing.fileNumbers = append(listing.fileNumbers, number)
			}
		} else if text, found := strings.CutPrefix(name, markerPrefix); found {
			frameText, segmentText, _ := strings.Cut(text, "-")
			marker := progressMarker{parseNumber(frameText, 16), parseNumber(segmentText, 16)}
			if marker.formatName() == name {
				listing.markers = append(listing.markers, marker)
			}
		} else if strings.HasPrefix(name, quarantinePrefix) {
			listing.quarantinedNames = append(listing.quarantinedNames, name)
		} else if slices.Contains(peerFileNames[:], name) {
			listing.peerFileNames = append(listing.peerFileNames, name)
		}
		listing.hasMetadata = listing.hasMetadata || name == metadataName
		listing.hasManifest = listing.hasManifest || name == manifestName
	}
	slices.Sort(listing.fileNumbers)
	return listing, err
}

// holdsLog reports whether the creation of a log has completed in the directory at any time.
func (l *directoryListing) holdsLog() bool {
	return l.hasMetadata || len(l.fileNumbers) > 0 || len(l.markers) > 1 || l.getOldestMarker() != progressMarker{}
}

func (l *directoryListing) getOldestMarker() progressMarker {
	if len(l.markers) == 0 {
		return progressMarker{}
	}
	return l.markers[0]
}

// createFile creates, initializes, syncs and closes a file. After an error it removes the file.
func (d directory) createFile(name string, initialize func(vfs.File, vfs.FileInfo) error) (vfs.FileInfo, error) {
	path := d.joinPath(name)
	file, err := d.fs.Create(path)
	if err != nil {
		return vfs.FileInfo{}, err
	}
	info, err := d.fs.Stat(path)
	if err == nil { // the directory may belong to root, and be writable by the service's group
		err = vfs.InheritOwner(file, d.joinPath(metadataName))
	}
	if err == nil {
		err = initialize(file, info)
	}
	if err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return vfs.FileInfo{}, errors.Join(err, d.fs.Remove(path))
	}
	return info, nil
}

// syncAndStat describes a file that another program may have created without syncing it. The file is first opened for
// writing, because an overlay filesystem then copies it from its lower layer, which changes its identity.
func (d directory) syncAndStat(name string) (vfs.FileInfo, error) {
	if err := vfs.SyncFile(d.fs, d.joinPath(name)); err != nil {
		return vfs.FileInfo{}, err
	}
	return d.fs.Stat(d.joinPath(name))
}

// recordMarkerIdentity stores the identity of the oldest marker in m. It creates a marker if there is none.
func (d directory) recordMarkerIdentity(listing *directoryListing, m *metadata) (err error) {
	var info vfs.FileInfo
	if name := listing.getOldestMarker().formatName(); len(listing.markers) > 0 {
		info, err = d.syncAndStat(name)
	} else if info, err = d.createFile(name, func(vfs.File, vfs.FileInfo) error { return nil }); err == nil {
		listing.markers = []progressMarker{{}}
	}
	m.markerIdentity, m.markerTime = info.Identity, info.ModificationTime
	return err
}

// removeExtraMarkers durably removes all markers but the oldest.
func (d directory) removeExtraMarkers(listing *directoryListing) error {
	if len(listing.markers) <= 1 {
		return nil
	}
	for _, marker := range listing.markers[1:] {
		if err := d.fs.Remove(d.joinPath(marker.formatName())); err != nil {
			return err
		}
	}
	return d.syncEntries()
}

// takeUnlistedFiles removes from the listing, and returns, the numbers of the segment files that are not among files.
func (l *directoryListing) takeUnlistedFiles(files []*segmentFile) (unlistedNumbers []uint64) {
	var keptNumbers []uint64
	for _, number := range l.fileNumbers {
		if slices.ContainsFunc(files, func(file *segmentFile) bool { return file.number == number }) {
			keptNumbers = append(keptNumbers, number)
		} else {
			unlistedNumbers = append(unlistedNumbers, number)
		}
	}
	l.fileNumbers = keptNumbers
	return unlistedNumbers
}

// replaceFile atomically replaces a file with the result of encode, which is given the description of the new file. After
// an error either version may be the durable one.
func (d directory) replaceFile(name, temporaryName string, encode func(vfs.FileInfo) []byte) error {
	if err := d.removeIfPresent(temporaryName); err != nil {
		return err
	}
	_, err := d.createFile(temporaryName, func(file vfs.File, info vfs.FileInfo) error {
		_, err := file.WriteAt(encode(info), 0)
		return err
	})
	if err != nil {
		return err
	}
	// The files that the content lists must be durable before it is.
	if err = d.syncEntries(); err != nil {
		return err
	}
	if err = d.fs.Rename(d.joinPath(temporaryName), d.joinPath(name)); err != nil {
		return err
	}
	return d.syncEntries()
}
