# The scheduler keeps the memory of its peak

- **Found by:** a model that tested overload, in heap profiles of hosts that had failed the fleet's check for growth.
- **Symptom:** After 140 s of the cell's writes, the scheduler's tasks had 70 of the 92 MB by which each host had grown. They stay for ten leases by design, but
  their memory stayed for good.
- **Cause:** An arena only reused its free slots, and a Go map never shrinks.
- **Fix:** The tick that leaves over three quarters of the slots free rebuilds the arenas and maps. Slots are in no snapshot or hash, so replicas need not agree.
- **Cost:** That tick copies the remaining records, which are at most a third of those that were removed.
- **Test:** `TestCollectedTasksFreeTheirSlots`. Without the fix it keeps 2,368 slots for five tasks.
