package wal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/lorimer-scheduling/termraft/internal/wire"
	"github.com/lorimer-scheduling/termraft/vfs"
)

const metadataMagic = "termraft"

// fileRecord is what the metadata stores about a segment file.
type fileRecord struct {
	number   uint64
	size     int64 // the file is durably at least this long
	identity vfs.Identity
}

// patchRecord names the copy of a frame, and the frame's offset in its segment.
type patchRecord struct {
	copied progressMarker
	offset int64
}

// metadata is the content of the metadata file.
type metadata struct {
	version   uint32 // encode writes at least untaggedFormatVersion
	clusterID string
	hostID    wire.HostID
	logID     uint64
	// loss is pending until a frame acknowledges lossCount.
	loss           wire.Loss
	lossCount      uint32
	identity       vfs.Identity // of the metadata file itself
	markerIdentity vfs.Identity
	markerTime     int64
	files          []fileRecord
	// copySeed, if not zero, is the last run's seed. It keeps the frames' copies valid although lossCount or markerIdentity
	// has changed. A release without copies drops it.
	copySeed uint32
	// pendingPatches lists the frames that a start is restoring in place. It is encoded only with a copySeed.
	pendingPatches []patchRecord
	// hasLostRecord is encoded as one more loss, which no frame of this run acknowledges.
	hasLostRecord bool
}

func appendIdentity(buffer []byte, identity vfs.Identity) []byte {
	return wire.AppendFixed64(wire.AppendFixed64(buffer, identity.Inode), uint64(identity.BirthTime))
}

func decodeIdentity(d *wire.Decoder) vfs.Identity {
	return vfs.Identity{Inode: d.ReadFixed64(), BirthTime: int64(d.ReadFixed64())}
}

func (m *metadata) encode() []byte {
	buffer := binary.LittleEndian.AppendUint32([]byte(metadataMagic), max(m.version, untaggedFormatVersion))
	buffer = wire.AppendFixed64(wire.AppendUvarint(wire.AppendBytes(buffer, []byte(m.clusterID)), m.hostID), m.logID)
	loss, lossCount := m.loss, m.lossCount
	if m.hasLostRecord {
		loss, lossCount = wire.LossDamaged, lossCount+1
	}
	buffer = binary.LittleEndian.AppendUint32(append(buffer, byte(loss)), lossCount)
	buffer = appendIdentity(appendIdentity(buffer, m.identity), m.markerIdentity)
	buffer = wire.AppendFixed64(buffer, uint64(m.markerTime))
	buffer = wire.AppendUvarint(buffer, uint64(len(m.files)))
	for _, file := range m.files {
		buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, file.number), uint64(file.size))
		buffer = appendIdentity(buffer, file.identity)
	}
	if m.copySeed != 0 {
		buffer = binary.LittleEndian.AppendUint32(buffer, m.copySeed)
		if len(m.pendingPatches) > 0 {
			buffer = wire.AppendUvarint(buffer, uint64(len(m.pendingPatches)))
		}
		for _, p := range m.pendingPatches {
			buffer = wire.AppendUvarint(wire.AppendUvarint(buffer, p.copied.frameNumber), p.copied.segmentNumber)
			buffer = wire.AppendUvarint(buffer, uint64(p.offset))
		}
	}
	return binary.LittleEndian.AppendUint32(buffer, wire.UpdateChecksum(0, buffer))
}

// decodeMetadata returns an error that wraps ErrCorrupt for damage, and one that does not for an unknown version.
// Every version keeps the magic, the version field and the final checksum.
func decodeMetadata(content []byte) (metadata, error) {
	end := len(content) - 4
	if end < len(metadataMagic)+4 || !bytes.HasPrefix(content, []byte(metadataMagic)) ||
		binary.LittleEndian.Uint32(content[end:]) != wire.UpdateChecksum(0, content[:end]) {
		return metadata{}, fmt.Errorf("%w: file %q failed its checksum", ErrCorrupt, metadataName)
	}
	d := wire.NewDecoder(content[len(metadataMagic):end])
	version := d.ReadFixed32()
	if version < oldestFormatVersion || version > formatVersion {
		return metadata{}, fmt.Errorf("the format version is %d, but this build reads only versions %d to %d",
			version, oldestFormatVersion, formatVersion)
	}
	m := metadata{
		version: version, clusterID: string(d.ReadBytes()), hostID: wire.HostID(d.ReadUvarint()), logID: d.ReadFixed64(),
		loss: wire.Loss(d.ReadUint8()), lossCount: d.ReadFixed32(),
		identity: decodeIdentity(&d), markerIdentity: decodeIdentity(&d), markerTime: int64(d.ReadFixed64()),
	}
	for range d.ReadCount(18) {
		m.files = append(m.files,
			fileRecord{number: d.ReadUvarint(), size: int64(d.ReadUvarint()), identity: decodeIdentity(&d)})
	}
	if d.Len() > 0 {
		m.copySeed = d.ReadFixed32()
	}
	if d.Len() > 0 {
		for range d.ReadCount(3) {
			copied := progressMarker{frameNumber: d.ReadUvarint(), segmentNumber: d.ReadUvarint()}
			m.pendingPatches = append(m.pendingPatches, patchRecord{copied, int64(d.ReadUvarint() & math.MaxUint32)})
		}
	}
	if d.Err() != nil || m.loss > wire.LossDamaged {
		return metadata{}, fmt.Errorf("%w: file %q is malformed", ErrCorrupt, metadataName)
	}
	return m, nil
}

func (d directory) readMetadata() (metadata, error) {
	content, err := vfs.ReadFile(d.fs, d.joinPath(metadataName))
	if err != nil {
		return metadata{}, err
	}
	return decodeMetadata(content)
}

// writeMetadata atomically replaces the metadata file. After an error either version may be the durable one.
func (d directory) writeMetadata(m metadata) error {
	return d.replaceFile(metadataName, temporaryMetadataName, func(info vfs.FileInfo) []byte {
		m.identity = info.Identity
		return m.encode()
	})
}
