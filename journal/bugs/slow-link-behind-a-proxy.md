# A buffering proxy hid the progress of a large request

- **Found by:** a model that tested the clients.
- **Symptom:** Through a local proxy with an uplink of 5 Mbit/s, a request of 1 MiB had 8 attempts, and ended as `Unknown`.
- **Cause:** The client saw only its own writes, which the proxy accepted at once. It then assumed 22 Mbit/s. Its duplicates shared the
  link, and it closed each connection after 3 ET of silence.
- **Fix:** Before a request of more than 64 KiB, the client asks for progress reports with the new operation 9. Clients that do not ask
  get none. An earlier host refuses the operation, which the client ignores, so the bug remains until the hosts are upgraded.
- **Cost:** One small reply for each 64 KiB. A request of more than 64 KiB leaves a host that has received it, but cannot commit, after at
  least ET/2 instead of ET/4. Below 64 KiB in ET/2 (1 Mbit/s), duplicates still share the link.
- **Tests:** `TestLargeRequestThroughABufferingProxyHasOneAttempt`, `TestServerReportsNoProgressUnlessAsked`.
- **Attempts:** Without a report before the first chunk, 512 KiB at 2 Mbit/s committed, but had three attempts.
