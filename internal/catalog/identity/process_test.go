package identity

import "testing"

// Host 2 checks a handshake info of host 1 only after that has restarted.
func TestQuickRestartReportsNoDuplicateID(t *testing.T) {
	n, images := newRegistryNetwork(t)
	peer, previous := n.startHosts(images, "a", 2), n.startHosts(images, "a", 1)
	restarted := n.startHosts(n.stopHosts(previous), "a", 1)
	restarted.config.OnDuplicateID = func(err error) { t.Errorf("the host reports its previous process: %v", err) }
	if peer.CheckHandshakeInfo(1, previous.GetHandshakeInfo()) == nil {
		t.Error("host 2 admits the previous process")
	}
}
