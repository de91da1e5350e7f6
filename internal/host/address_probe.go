package host

import "time"

// probeStoredAddresses runs until a peer has confirmed the host's address, and then dials the stored addresses, or until
// the host has closed.
func (h *Host) probeStoredAddresses() {
	ticker := time.NewTicker(h.config.getDuplicateCheckTimeout())
	defer ticker.Stop()
	for round := 0; !h.isClosed.Load(); round++ {
		if h.Registry.ProbeStoredAddresses(round); !h.Registry.IsAddressUnconfirmed() {
			for peer := range h.Registry.GetAddressBook() {
				h.Engine.Transport.Redial(peer)
			}
			return
		}
		select {
		case <-ticker.C:
		case <-h.closed:
		}
	}
}
