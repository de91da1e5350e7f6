# Write buffers and the cache of values in `pebblestore`

## Problem

In the cell, Pebble's reads took 10% of the hosts' CPU time and its batches 7%, and `Apply` waited for the disk although the state fitted in memory.

## Decision

Each group merges its batches in a write buffer, and the cache of values also takes written values while it has free space.
