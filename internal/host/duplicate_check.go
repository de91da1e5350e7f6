package host

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// duplicateCheck holds the dials with which a host finds out whether two processes have a peer's id.
type duplicateCheck struct {
	// dials lets the handshakes of all lanes share one dial of each address.
	dials singleflight.Group
	// engineStarted is closed once Host.Engine is set. The transport accepts connections before that.
	engineStarted chan struct{}
}

// getDuplicateCheckTimeout returns how long a silent previous address delays a host that has moved.
func (c *Config) getDuplicateCheckTimeout() time.Duration {
	return duplicateCheckTimeout.ToDuration(c.ElectionTimeout)
}

// getAdmissionDelay returns how much later than usual the peers may admit this host.
func (h *Host) getAdmissionDelay() time.Duration {
	if h.Registry.HasNewAddress() {
		return h.config.getDuplicateCheckTimeout()
	}
	return 0
}

// fetchHandshakeInfos implements catalog.RegistryConfig.FetchHandshakeInfos.
func (h *Host) fetchHandshakeInfos(peer wire.HostID, addresses []string, handshakeInfo []byte) [][]byte {
	ctx, cancel := context.WithTimeout(context.Background(), h.config.getDuplicateCheckTimeout())
	defer cancel()
	select {
	case <-h.duplicateCheck.engineStarted:
	case <-ctx.Done():
		return nil
	}
	answers := make([][]byte, len(addresses))
	var dials sync.WaitGroup
	for i, address := range addresses {
		dials.Go(func() {
			key := fmt.Sprint(peer, " ", address, " ", string(handshakeInfo))
			result := h.duplicateCheck.dials.DoChan(key, func() (any, error) {
				return h.Engine.Transport.FetchHandshakeInfo(ctx, peer, address, handshakeInfo)
			})
			select {
			case answer := <-result:
				if answer.Err == nil {
					answers[i], _ = answer.Val.([]byte)
				}
			case <-ctx.Done(): // Config.Dial may ignore ctx
			}
		})
	}
	dials.Wait()
	return answers
}
