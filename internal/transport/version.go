package transport

import (
	"fmt"
	"math"
	"net"
)

const (
	// ProtocolVersion is the newest version of the wire format that this code speaks.
	ProtocolVersion = 7
	// firstTaggedVersion is the first version whose frames can have tagged fields. Version 7 has the same encodings.
	firstTaggedVersion = 6
	// OldestProtocolVersion is the minimum of a cluster that has not finalized its upgrade to the previous release.
	OldestProtocolVersion = 5
)

// VersionRange is an inclusive range of protocol versions.
type VersionRange struct{ Min, Max uint64 }

// Codec converts frames between the encoding of ProtocolVersion and that of another version. Calls may overlap, and
// must not retain frame. An error from Encode drops the frame, and one from Decode closes the connection.
// Config.MaxFrameBytes also limits the result of Encode.
type Codec struct {
	Encode, Decode func(frame []byte) ([]byte, error)
}

// CodecListener lets a test give a host later versions of the protocol, without a field in the public configuration.
type CodecListener struct {
	net.Listener
	Codecs map[uint64]Codec
}

// GetCodecs returns the codecs of a CodecListener, and nil for any other listener.
func GetCodecs(listener net.Listener) map[uint64]Codec {
	codecListener, _ := listener.(CodecListener)
	return codecListener.Codecs
}

func formatVersions(versions VersionRange) string {
	if versions.Min == versions.Max {
		return fmt.Sprintf("version %d", versions.Min)
	}
	return fmt.Sprintf("versions %d to %d", versions.Min, versions.Max)
}

func newVersionError(dialer, acceptor VersionRange) error {
	var advice string
	if min(dialer.Max, acceptor.Max) < OldestProtocolVersion {
		advice = "; to upgrade from the older release, stop all hosts first"
	}
	return fmt.Errorf("the dialer has protocol %s, but the acceptor has %s%s",
		formatVersions(dialer), formatVersions(acceptor), advice)
}

// negotiateVersion returns the highest version in both ranges.
func negotiateVersion(dialer, acceptor VersionRange) (uint64, error) {
	version := min(dialer.Max, acceptor.Max)
	if version < max(dialer.Min, acceptor.Min) {
		return 0, newVersionError(dialer, acceptor)
	}
	return version, nil
}

// encodeBatch replaces each frame of batch by its encoding. Send cannot do that: it queues frames before the
// connection that will carry them has a version.
func (p *peer) encodeBatch(batch *frameQueue, encode func(frame []byte) ([]byte, error)) {
	t := p.transport
	var encoded frameQueue
	input := batch.data
	for range batch.frameCount {
		frame, size, err := parseFrame(input, t.config.MaxFrameBytes)
		input = input[size:]
		if err == nil {
			frame, err = encode(frame)
		}
		if err == nil && len(frame) > t.config.MaxFrameBytes {
			err = fmt.Errorf("encoded length %d exceeds the limit of %d bytes", len(frame), t.config.MaxFrameBytes)
		}
		if err != nil {
			t.framesDropped.Add(1)
			t.warnings.logWarning("dropped a frame that cannot be encoded", p.id, "error", err)
			continue
		}
		encoded.addFrame(frame, Attachment{}, math.MaxInt)
	}
	batch.reset()
	*batch = encoded
}
