package wire

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// DirectoryID tells the data directories of one host apart. An image of a directory has the same id, until it is
// found to be a copy. Zero stands for all of them.
type DirectoryID uint32

// GetDirectoryID derives the id from the first boot, so that an image from before an upgrade has it too.
func (s *HostState) GetDirectoryID() DirectoryID {
	return cmp.Or(s.Directory, DirectoryID(s.Boots[0].ID)|1)
}

func (id DirectoryID) appendTo(buffer []byte) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(id))
}

func decodeDirectoryID(d *Decoder) DirectoryID { return DirectoryID(d.ReadFixed32()) }

// DirectoryWatermark is the latest watermark of one data directory.
type DirectoryWatermark struct {
	Directory DirectoryID
	Watermark Watermark
}

// PeerState is what a host stores about one peer.
type PeerState struct {
	Host HostID
	// Watermark is the latest one, of Directory. That is zero for a recovery's fence, and in a record from before directory ids.
	Watermark  Watermark
	Directory  DirectoryID
	AppVersion uint64
	// Earlier holds the watermarks of the peer's other directories. It is replaced, never modified.
	Earlier []DirectoryWatermark
	// Unfenced is the state that applies instead of a fence, until its recovery has checked that the peer does not run.
	Unfenced *PeerState
}

// AddFence returns the state that consists of fence, and from which RemoveFence returns s.
func (s PeerState) AddFence(fence Watermark) PeerState {
	return PeerState{Host: s.Host, Watermark: fence, AppVersion: s.AppVersion, Unfenced: &s}
}

// RemoveFence returns the state without its latest fence, if any. The fence of an earlier release leaves no watermark.
func (s PeerState) RemoveFence() PeerState {
	if !s.Watermark.IsRevocation() {
		return s
	}
	return *cmp.Or(s.Unfenced, &PeerState{Host: s.Host, AppVersion: s.AppVersion})
}

// maxEarlierDirectories bounds PeerState.Earlier, which a host that restarts without its volume would keep extending.
const maxEarlierDirectories = 8

// FindWatermark returns the watermark of directory, or else the one that covers all directories, or else zero.
func (s *PeerState) FindWatermark(directory DirectoryID) (watermark Watermark) {
	if directory == s.Directory || directory == 0 || s.Directory == 0 {
		return s.Watermark
	}
	for _, earlier := range s.Earlier {
		if earlier.Directory == directory {
			return earlier.Watermark
		}
		if earlier.Directory == 0 {
			watermark = earlier.Watermark
		}
	}
	return watermark
}

// FindEcho is FindWatermark, but gives a directory without a watermark a generation above those of the earlier ones. A
// watermark that covers all directories, and that only a stopped host still holds, is then void for the new one.
func (s *PeerState) FindEcho(directory DirectoryID) Watermark {
	echo := s.FindWatermark(directory)
	if s.Watermark.Boot != 0 && echo.Boot == 0 {
		echo.Generation = s.GetMaxGeneration() + 1
	}
	return echo
}

// SetWatermark makes watermark the latest one, and keeps those of the other directories.
func (s *PeerState) SetWatermark(directory DirectoryID, watermark Watermark) {
	if directory == 0 {
		s.Earlier = nil
	} else if directory != s.Directory && s.Watermark.Boot != 0 {
		s.Earlier = slices.DeleteFunc(append(slices.Clone(s.Earlier), DirectoryWatermark{s.Directory, s.Watermark}),
			func(earlier DirectoryWatermark) bool { return earlier.Directory == directory })
		// The directory that has written least is dropped, so that no series of empty runs displaces a real disk.
		slices.SortStableFunc(s.Earlier, func(x, y DirectoryWatermark) int {
			return cmp.Or(cmp.Compare(min(x.Directory, 1), min(y.Directory, 1)),
				cmp.Compare(y.Watermark.Sequence, x.Watermark.Sequence))
		})
		s.Earlier = s.Earlier[:min(len(s.Earlier), maxEarlierDirectories)]
	}
	s.Directory = directory
	s.Watermark = watermark
	s.Unfenced = nil
}

// GetMaxGeneration returns the highest generation of any of the peer's directories.
func (s *PeerState) GetMaxGeneration() uint64 {
	generation := s.Watermark.Generation
	for _, earlier := range s.Earlier {
		generation = max(generation, earlier.Watermark.Generation)
	}
	if s.Unfenced != nil {
		generation = max(generation, s.Unfenced.GetMaxGeneration())
	}
	return generation
}

// AppendTo appends the encoding of s to buffer.
func (s PeerState) AppendTo(buffer []byte) []byte {
	fields := NewFieldEncoder(buffer)
	s.visitFields(&fields)
	buffer = AppendUvarint(s.Watermark.AppendTo(AppendUvarint(fields.FinishList(), s.Host)), s.AppVersion)
	if s.Directory == 0 && s.Unfenced == nil {
		return buffer
	}
	buffer = AppendUvarint(s.Directory.appendTo(buffer), uint64(len(s.Earlier)))
	for _, earlier := range s.Earlier {
		buffer = earlier.Watermark.AppendTo(earlier.Directory.appendTo(buffer))
	}
	if s.Unfenced != nil {
		buffer = s.Unfenced.AppendTo(buffer)
	}
	return buffer
}

// DecodePeerState reads a PeerState, which extends to the end of the input.
func DecodePeerState(d *Decoder) PeerState {
	var s PeerState
	d.ReadFields(s.visitFields)
	s.Host, s.Watermark, s.AppVersion = HostID(d.ReadUvarint()), DecodeWatermark(d), d.ReadUvarint()
	if d.Len() == 0 {
		return s
	}
	s.Directory = decodeDirectoryID(d)
	const minEarlierBytes = 14
	for range d.ReadCount(minEarlierBytes) {
		s.Earlier = append(s.Earlier, DirectoryWatermark{decodeDirectoryID(d), DecodeWatermark(d)})
	}
	if d.Len() > 0 && d.Err() == nil {
		s.Unfenced = new(DecodePeerState(d))
	}
	return s
}
