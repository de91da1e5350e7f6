package transport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lorimer-scheduling/termraft/internal/memnet"
	"github.com/lorimer-scheduling/termraft/internal/wire"
)

func TestEitherSideMayRefuseHandshakeInfo(t *testing.T) {
	for refusingHost, expected := range map[wire.HostID]string{1: "host 2 sent 20", 2: "host 1 sent 10"} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			setHandshakeInfo := func(c *Config) {
				c.GetHandshakeInfo = func() []byte { return fmt.Append(nil, 10*c.HostID) }
				if c.HostID == refusingHost {
					c.CheckHandshakeInfo = func(peer wire.HostID, handshakeInfo []byte) error {
						return fmt.Errorf("host %d sent %s", peer, handshakeInfo)
					}
				}
			}
			source := startHost(t, network, 1, setHandshakeInfo, withAddresses(refusingAddress, peerAddress))
			target := startHost(t, network, 2, setHandshakeInfo)
			source.sendText(2, "frame")
			target.expectFrames(t)
			source.expectRefusals(t, expected)
			expectEqual(t, "PeerDown count", source.getPeerDownCount(), 0)
			expectEqual(t, "stats", source.Stats(), Stats{FramesDropped: 1})
			expectEqual(t, "registry size", len(source.connections.peers)+len(target.connections.peers), 0)
		})
	}
}

func TestHandshakeInfoIsCheckedLast(t *testing.T) {
	for _, cause := range []string{"expected termraft://host/test/1", "protocol version 8"} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			authority := makeAuthority(testClusterID)
			fault := withCertificateHooks(issueHost(authority, 3))
			if cause == "protocol version 8" {
				fault = withVersions(8, 8)
			}
			source := startHost(t, network, 1, withTLS(authority, 1), fault)
			target := startHost(t, network, 2, withTLS(authority, 2), func(c *Config) {
				c.CheckHandshakeInfo = func(wire.HostID, []byte) error {
					t.Error("CheckHandshakeInfo was called for a refused connection")
					return nil
				}
			})
			expectRefusal(t, source, target, cause)
		})
	}
}

func TestDisconnectAlsoClosesConnectionsInHandshakeInfoCheck(t *testing.T) {
	for _, isEstablished := range []bool{true, false} {
		runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
			var isRefusing atomic.Bool
			host := startHost(t, network, 1, func(c *Config) {
				c.CheckHandshakeInfo = func(wire.HostID, []byte) error {
					if isRefusing.Load() {
						return io.EOF // must not count as a disconnect
					}
					time.Sleep(time.Millisecond)
					return nil
				}
			})
			peer := startHost(t, network, 2)
			other := startHost(t, network, 3)
			sendFrames := func(text string) {
				host.sendText(2, text)
				host.sendText(3, text)
				peer.sendText(1, text)
				synctest.Wait()
			}
			sendFrames("before")
			var expected []string
			if isEstablished {
				time.Sleep(testTimeout / 2)
				expected = []string{"before"}
			}
			isRefusing.Store(true)
			host.Disconnect(2)
			sendFrames("after")
			time.Sleep(testTimeout / 2)
			host.expectFrames(t, expected...)
			peer.expectFrames(t, expected...)
			other.expectFrames(t, "before", "after")
			expectEqual(t, "endpoint count", network.CountEndpoints(), 2)
			expectEqual(t, "PeerDown count", host.getPeerDownCount()+peer.getPeerDownCount(), 0)
		})
	}
}

func withVersions(minVersion, maxVersion uint64) func(*Config) {
	return func(c *Config) { c.GetVersions = func() VersionRange { return VersionRange{minVersion, maxVersion} } }
}

// withPrefixCodec makes version 5 prefix each frame with "v5:".
func withPrefixCodec(c *Config) {
	c.Codecs = map[uint64]Codec{5: {
		Encode: func(frame []byte) ([]byte, error) {
			if string(frame) == "invalid" {
				return nil, errors.ErrUnsupported
			}
			return append([]byte("v5:"), frame...), nil
		},
		Decode: func(frame []byte) ([]byte, error) {
			if decoded, hasPrefix := bytes.CutPrefix(frame, []byte("v5:")); hasPrefix {
				return decoded, nil
			}
			return nil, io.ErrUnexpectedEOF
		},
	}}
}

func TestEachHandshakeNegotiatesHighestCommonVersion(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var isEncoded atomic.Bool
		var maxVersion atomic.Uint64
		source := startHost(t, network, 1, withVersions(4, 5), withPrefixCodec,
			withWriteHook(func(conn net.Conn, data []byte) (int, error) {
				isEncoded.CompareAndSwap(false, bytes.Contains(data, []byte("v5:")))
				return conn.Write(data)
			}))
		target := startHost(t, network, 2, withPrefixCodec, func(c *Config) {
			c.GetVersions = func() VersionRange { return VersionRange{4, maxVersion.Load()} }
		})
		var expected []string
		for _, version := range []uint64{4, 5, 6, 4} {
			maxVersion.Store(version)
			isEncoded.Store(false)
			source.Disconnect(2)
			source.sendText(2, "first")
			source.sendText(2, "second")
			time.Sleep(testTimeout)
			expected = append(expected, "first", "second")
			target.expectFrames(t, expected...)
			expectEqual(t, "use of the codec", isEncoded.Load(), version >= 5)
		}
	})
}

func TestCodecErrorsAreLogged(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		source := startHost(t, network, 1, withVersions(5, 5), withPrefixCodec, func(c *Config) { c.MaxFrameBytes = 9 })
		target := startHost(t, network, 2, withVersions(5, 5), withPrefixCodec)
		for _, text := range []string{"first", "invalid", "oversize", "last"} {
			source.sendText(2, text)
		}
		startHost(t, network, 3, withVersions(5, 5)).sendText(2, "not encoded")
		target.expectFrames(t, "first", "last")
		source.expectOneWarning(t, "cannot be encoded")
		target.expectOneWarning(t, "bad frame: decode")
		expectEqual(t, "FramesDropped", source.Stats().FramesDropped, 2)
	})
}

func TestDisjointVersionsAreRefusedWithBothRanges(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const cause = "the dialer has protocol versions 4 to 5, but the acceptor has versions 6 to 7"
		source := startHost(t, network, 1, withVersions(4, 5))
		expectRefusal(t, source, startHost(t, network, 2, withVersions(6, 7)), cause)
		source.expectRefusals(t, cause)
	})
}

func TestVersion3DialerCanDecodeRefusal(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const cause = "the dialer has protocol version 3, but the acceptor has versions 5 to 7; " +
			"to upgrade from the older release, stop all hosts first"
		target := startHost(t, network, 2)
		conn := dialRaw(t, network)
		requireValue(conn.Write(appendFrame([]byte("TRFT"), []byte("\x03\x04test\x01\x02\x00"))))
		response := requireValue(readHandshakeMessage(conn))
		expectEqual(t, "refusal", string(response.ReadBytes()), cause)
		target.expectOneWarning(t, cause)
	})
}

func TestVersion3AcceptorCanExplainRefusal(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		const cause = "the dialer has protocol version 5, expected 3"
		listener := requireValue(network.Listen(peerAddress))
		source := startHost(t, network, 1)
		source.sendText(2, "frame")
		conn := requireValue(listener.Accept())
		request := requireValue(readHandshakeMessage(conn))
		expectEqual(t, "first field of the hello", request.ReadUvarint(), ProtocolVersion)
		requireValue(conn.Write(appendFrame([]byte("TRFT"), append(wire.AppendBytes(nil, []byte(cause)), 0))))
		source.expectRefusals(t, cause)
		source.expectOneWarning(t, cause)
		expectEqual(t, "error", errors.Join(conn.Close(), listener.Close()), nil)
	})
}

func TestRaisedMinimumVersionClosesOnlyOlderConnections(t *testing.T) {
	t.Run("idle", func(t *testing.T) { checkRaisedMinimumVersion(t, false) })
	t.Run("sending", func(t *testing.T) { checkRaisedMinimumVersion(t, true) })
}

// No time passes here, so no keepalive lets the writer close the connection instead.
func TestTickClosesAnOlderConnection(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var minVersion atomic.Uint64
		minVersion.Store(OldestProtocolVersion)
		host := startHost(t, network, 1, func(c *Config) {
			c.GetVersions = func() VersionRange { return VersionRange{minVersion.Load(), ProtocolVersion} }
		})
		startHost(t, network, 2, func(c *Config) {
			c.GetVersions = func() VersionRange { return VersionRange{OldestProtocolVersion, ProtocolVersion - 1} }
		})
		host.sendText(2, "before")
		time.Sleep(testTimeout / 2)
		synctest.Wait()
		connection := host.getSender(2, wire.LaneData)
		minVersion.Store(ProtocolVersion)
		expectEqual(t, "is closed before the tick", connection.ctx.Err() != nil, false)
		host.tickConnections(0)
		expectEqual(t, "is closed after the tick", connection.ctx.Err() != nil, true)
	})
}

func checkRaisedMinimumVersion(t *testing.T, sendsBeforeTick bool) {
	runWithNetwork(t, func(t *testing.T, network *memnet.Network) {
		var minVersion atomic.Uint64
		minVersion.Store(OldestProtocolVersion)
		host := startHost(t, network, 1, func(c *Config) {
			c.GetVersions = func() VersionRange { return VersionRange{minVersion.Load(), ProtocolVersion} }
		})
		older := startHost(t, network, 2, func(c *Config) {
			c.GetVersions = func() VersionRange { return VersionRange{OldestProtocolVersion, ProtocolVersion - 1} }
		})
		current := startHost(t, network, 3)
		sendFrames := func(text string) {
			host.sendText(2, text)
			host.sendText(3, text)
			older.sendText(1, text)
			time.Sleep(testTimeout / 2)
		}
		sendFrames("before")
		minVersion.Store(ProtocolVersion)
		if sendsBeforeTick {
			host.sendText(2, "before the next tick")
		}
		time.Sleep(testTimeout / 2)
		sendFrames("after")
		host.expectFrames(t, "before")
		older.expectFrames(t, "before")
		current.expectFrames(t, "before", "after")
	})
}
