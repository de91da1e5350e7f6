# A thousand hosts with one address in `Peers` never form a cluster

- **Found by:** a model that tested the README's doubt in virtual time, with a seed that accepts 100 connections a second.
- **Symptom:** 500 hosts formed their groups in 37 s. 1,000 had not after ten minutes.
- **Cause:** A dialer gave up after 3 s and dialed again at once. With over 300 of them, the seed's queue was longer than that, so it accepted only abandoned connections.
- **Fix:** Once a dial has connected, its timeout doubles with each failure, up to 16 times. The wait for the connection itself, and every dial of a group peer, keep theirs.
  500 hosts then took 22 s, 1,000 took 64 s, and 2,000 took 125 s. Each is one run of `go test ./test/scale -run KnowOneAddress -hosts N`, with a longer timeout for the last two.
  That seed's rate bounds the time, and it has not run on real machines.
- **Cost:** After four failures, a host that shares no group, and accepts without answering, is redialed every 48 s instead of 3.
- **Test:** `TestDialersOutlastALongAcceptQueue`, in which 9 of 30 dialers connect without the fix, and `TestHostsThatKnowOneAddressFormTheirGroups`.
