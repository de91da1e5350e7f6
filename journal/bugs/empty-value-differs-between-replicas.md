# An empty value was nil on some replicas

Found by a model that investigated suspected defects. After a `Merge` of an empty value, `Get` returned nil, except on a replica that
had restored a snapshot. An `Apply` that tested for nil made the replicas diverge.

## Cause

Pebble returns nil or an empty slice, depending on how the value is stored, and `pebblestore` passed that on.

## Fix

`Get` and `Scan` never give nil for a key that exists. That is what a `Set` or a restore already gave.

**Cost.** An `Apply` that depends on the difference still diverges while hosts of an earlier release run, as it did among those.

**Test.** `TestEmptyValueIsNeverNil`.
