# The cell's baseline on one machine

## Method

Today's harness on the library of 91aca88, for hosts and clients. In `upgrade`, the hosts therefore restart into the same library.

```
scenarios/cell/build /tmp/cell
for name in calm upgrade peak-rebuild zone-loss flood; do
    cat /proc/loadavg
    /tmp/cell/previous/termraft fleet run scenarios/cell/$name.json --cores-per-host 2 --data /dev/shm --output baseline-$name
done
```

`/tmp/cell/termraft` runs the same on the checkout's library, with a real upgrade. The build script names the previous release.

## The size of the scenarios

The first version had a tenth of the cell: 20,000 workers, 10,000 writes and 30,000 reads a second, and 480 MB. At a load average of
56 to 77 on 32 cores, it collapsed in its first 5 s, and 77% of the writes never committed; see
[fleet-worker-clients.md](fleet-worker-clients.md). The scenarios have half of that. An idle machine may hold more.
