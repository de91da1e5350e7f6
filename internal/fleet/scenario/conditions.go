package scenario

// Volume is the emulated block device of each host. The zero value is the real disk, and a zero field is no limit.
type Volume struct {
	Sync         Milliseconds `json:"sync_ms,omitzero"`
	SyncJitter   Milliseconds `json:"sync_jitter_ms,omitzero"`
	IOPS         int          `json:"iops,omitzero"`
	MiBPerSecond int          `json:"mib_per_s,omitzero"`
}

const maxDelayMilliseconds, maxWatchTimeoutMilliseconds = 10_000, 3_600_000

func (s *Scenario) validateConditions(v *validator) {
	requireRange(v, "volume.sync_ms", s.Volume.Sync, 0, maxDelayMilliseconds)
	requireRange(v, "volume.sync_jitter_ms", s.Volume.SyncJitter, 0, maxDelayMilliseconds)
	requireRange(v, "volume.iops", s.Volume.IOPS, 0, maxRate)
	requireRange(v, "volume.mib_per_s", s.Volume.MiBPerSecond, 0, 1<<20)
	requireRange(v, "zone_round_trip_ms", s.ZoneRoundTrip, 0, maxDelayMilliseconds)
	v.require(s.ZoneRoundTrip == 0 || s.Zones > 1, "zone_round_trip_ms", s.ZoneRoundTrip, "needs at least 2 zones")
	requireRange(v, "client_round_trip_ms", s.ClientRoundTrip, 0, maxDelayMilliseconds)
}
