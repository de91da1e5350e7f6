package catalogstate

import (
	"encoding/json"
	"hash/fnv"

	"github.com/lorimer-scheduling/termraft/internal/wire"
)

// groupHashes caches the hash of each group record, because its encoding takes 10 µs.
type groupHashes struct {
	byID map[wire.GroupID]uint64
	// version is that of the state when byID was last brought up to date.
	version uint64
}

// HashState implements apply.Hasher. It returns zero, which compares nothing, for the entries from before protocol
// version 5, as the release that wrote them did.
//
// The apply worker calls it, and nothing else changes the state, so it needs no lock.
func (s *State) HashState() uint64 {
	if s.MinProtocolVersion < Protocol5Rules {
		return 0
	}
	cache := &s.groupHashes
	if cache.byID == nil {
		cache.byID = make(map[wire.GroupID]uint64, len(s.decodedGroups))
	}
	sum := hashJSON(&s.stateContent)
	for id, record := range s.decodedGroups {
		if record.Version > cache.version {
			cache.byID[id] = hashJSON(record)
		}
		sum += cache.byID[id]
	}
	for _, encoded := range s.encodedGroups {
		sum += encoded.hash
	}
	cache.version = s.Version
	return sum | 1
}

// hashJSON gives an empty slice the hash of a nil one, into which a snapshot turns it, since both are omitted.
func hashJSON[T stateContent | GroupRecord](value *T) uint64 {
	hash := fnv.New64a()
	_ = json.NewEncoder(hash).Encode(value) // see EncodeJSON
	return hash.Sum64()
}
