# The cell on separate machines

## The question

One 32-core machine holds a twentieth of the cell, with two cores a host, emulated volumes and emulated distances. It cannot answer:

1. Up to which share of the cell's 100,000 writes and 300,000 reads a second do nine 8-core hosts with Pebble keep up, and what limits them?
2. Separate pacing of frames sends several times as many packets. Does that still gain where a packet crosses a real network, against
   91aca88 on the cell's requests, and against etcd/raft on five of those hosts?
3. What do a lost zone, a rebuild, a flood and an upgrade cost at a load that the hosts can carry?

The smallest cluster for that is the nine hosts, and six 8-core machines for the load. A process may have 20,000 descriptors on these
machines, so nine hosts cannot hold 200,000 connections.
