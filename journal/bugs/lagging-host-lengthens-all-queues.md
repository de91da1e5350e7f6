# One lagging host made all hosts aim for a queue of over a second

- **Found by:** a model that restarted a host during an overload of the disks, on real processes.
- **Symptom:** Five hosts with 3,000 groups were limited to their disks' 60 MiB/s. About 15 s after one host had fallen behind, a quarter to two thirds of the commits
  were lost to timeouts, on all hosts, until the load ended. With one disk at 45 MiB/s, that happened in two runs of two.
- **Cause:** The lagging host had few proposals in flight, and late commits. It took that latency for its links', lifted its limit, and aimed for 1.5 times as much.
  The others then had few bytes in flight and late commits too.
- **Fix:** A latency counts as that of the links only while the host's log, which has the entries of all origins, grows by under 3 MiB within that latency.
  Two runs then kept the full rate. Below about 4 MiB/s that condition always holds.
- **Cost:** None on the path of a call.
- **Test:** `TestQueueOfOtherOriginsDoesNotCountAsTheLatencyOfTheLinks`.
