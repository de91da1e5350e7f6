package catalogstate

import (
	"bytes"
	"encoding/json"
)

// Each set of rules for applying commands has the number of the protocol version that introduced it.
const (
	Protocol5Rules = 5
	Protocol6Rules = 6
	Protocol7Rules = 7
	CurrentRules   = Protocol7Rules
)

// Versioning selects the rules of a command. Replicas of two releases apply one log during a rolling upgrade, so a
// changed rule takes effect only once the log itself shows that no older host can take part.
type Versioning struct {
	// Rules is the newest version that the proposer knows. Apply lowers it to the cluster's minimum.
	Rules uint64 `json:"rules,omitempty"`
	// FinalizedVersion is the minimum that the proposer or a registering host has stored. It lets a new catalog keep a finalization.
	FinalizedVersion uint64 `json:"finalized,omitempty"`
}

// hasProtocol5Rules reports whether the rules that protocol version 5 has added or changed apply to the command.
func (v Versioning) hasProtocol5Rules() bool { return v.Rules >= Protocol5Rules }

// hasProtocol6Rules reports whether the rules that protocol version 6 has added or changed apply to the command.
func (v Versioning) hasProtocol6Rules() bool { return v.Rules >= Protocol6Rules }

// decodeCommand decodes an entry of the catalog. From protocol version 6 on, every field of a command is required: a
// replica that skipped one would diverge.
func decodeCommand(data []byte) (c Command, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&c); err != nil && !c.hasProtocol6Rules() {
		c = Command{}
		err = json.Unmarshal(data, &c)
	}
	return c, err
}

// AdmitsRegistration reports whether the host of r speaks the minimum protocol version. Members check that before they
// propose, because an earlier release applies every registration.
func (s *State) AdmitsRegistration(r *Registration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return r == nil || r.MaxProtocolVersion == 0 || r.MaxProtocolVersion >= s.MinProtocolVersion
}

// selectRules lowers c.Rules to what every host speaks. A new cluster has no earlier release to roll back to, so its
// first command finalizes it.
func (s *State) selectRules(c *Command) {
	minVersion := c.FinalizedVersion
	if s.Version == 1 && !NeedsReconstruction(c.CatalogLineage) {
		minVersion = c.Rules
	}
	if minVersion > s.MinProtocolVersion {
		s.MinProtocolVersion = minVersion
		s.Epoch = s.Version
	}
	c.Rules = min(c.Rules, s.MinProtocolVersion)
}
