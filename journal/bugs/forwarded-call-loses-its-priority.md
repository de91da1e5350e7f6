# A forwarded call had no priority on its leader

- **Found by:** a model that compared the manual with the code.
- **Symptom:** While a leader limited a flood for its lagging followers, it refused half or more of the high-priority calls that a follower forwarded, and none of its own.
- **Cause:** A Forward did not carry the priority, so `CheckHeadroom` took every forwarded call for an ordinary one.
- **Fix:** The unused term of a forwarded entry is 1 for a high priority. Every release overwrites that field, so it needs no finalization.
- **Cost:** One byte wherever the priority changes within a Forward.
- **Test:** `TestLeaderThatLimitsAFloodRefusesNoForwardedHighCall`.
