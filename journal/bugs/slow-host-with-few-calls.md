# A slow host with few calls handed over late

- **Found by:** a model that tested the handover in the simulator.
- **Symptom:** With about 10 calls a second, a host that was stopped for 55 of every 100 ms handed over after 1 to 7.8 s.
- **Cause:** Only a step that is due during a pause shows it. A period without one counted as evidence of health.
- **Fix:** From the first excessive wait until the evidence is gone, the loop has a timer of 5 ms. The same 12 seeds take 1.0 to 1.7 s.
- **Remains:** Some call must meet a pause first. With 20 calls a second, 2 of 60 seeds took 2.1 and 2.7 s.
- **Rejected:** Weighting a period by its number of steps. On paper it needs 1.8 s at best, and makes idle hosts sensitive to a few late timers.
- **The reverse:** With equal quotas and few calls, a round trip that met a pause made one host slow, with or without that timer. The peers'
  wait now counts as noise in that test (`TestEquallySlowHostsWithFewCallsAreNotImpaired`).
- **Cost:** Up to 200 empty steps a second on a host that has just been late.
- **Test:** `TestSlowHostWithFewCallsHandsOverPromptly`.
