# A start on a full volume overwrote a frame that was proved durable

- **Found by:** a model that enumerated power losses during a start.
- **Symptom:** After a power loss during that start, the next one reported damage, although no disk was damaged and the frame's copy was intact.
- **Cause:** Without space for a new segment, a start makes the last frame durable by overwriting it, unless the seal or the marker names it. A later header, such as that of a torn copy, also proves
  it durable. The garbled frame then counted as damage.
- **Fix:** The start leaves every frame alone that is proved durable.
- **Test:** `TestOpenOnAFullVolumeOverwritesNoFrameThatAHeaderProvesDurable`.
