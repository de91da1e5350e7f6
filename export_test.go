package termraft

import "github.com/lorimer-scheduling/termraft/internal/transport"

// EnableNextProtocol makes a host also speak the next protocol version, which codec defines.
func EnableNextProtocol(config *Config, codec transport.Codec) {
	config.protocolCodecs = map[uint64]transport.Codec{transport.ProtocolVersion + 1: codec}
}
