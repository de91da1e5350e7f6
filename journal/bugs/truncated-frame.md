# Four bytes on a connection held 9 MiB

- **Found by:** a model that tested access control.
- **Symptom:** 100 connections that sent only a frame's length held 905 MiB, indefinitely.
- **Cause:** The body was allocated from the claimed length, and read without a deadline.
- **Fix:** The buffer doubles as bytes arrive. Once a frame has begun, each 64 KiB must arrive within 10 s.
- **Cost:** A large frame is copied about once more.
- **Tests:** `TestLengthOfAFrameAllocatesNoBody`, `TestUnfinishedFrameTimesOut`, `TestSlowAndIdleClientsStayConnected`.
