package snapshot

import (
	"encoding/binary"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// A file is a header followed by blocks. A block is blockPayloadBytes of payload, or fewer in the last block, followed
// by their checksum.
const (
	fileMagic         = "termsnap"
	formatVersion     = 1
	headerBytes       = 32
	checksumBytes     = 4
	blockPayloadBytes = 32 << 10
	blockBytes        = blockPayloadBytes + checksumBytes
)

func appendHeader(buffer []byte, version uint32, group wire.GroupID, file uint64) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(append(buffer, fileMagic...), version)
	buffer = wire.AppendFixed64(wire.AppendFixed64(buffer, group), file)
	return binary.LittleEndian.AppendUint32(buffer, wire.UpdateChecksum(0, buffer[start:]))
}

// computeBlockChecksum depends on file and blockIndex, so that a block in the wrong position does not verify.
func computeBlockChecksum(payload []byte, file, blockIndex uint64) uint32 {
	return wire.UpdateChecksum(uint32(file^file>>32)+uint32(blockIndex), payload)
}
