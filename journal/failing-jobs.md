# A job that fails on every host

After five failures a host was unfit for 3 ET and handed the group over. During an outage of a service that the job
calls, the groups therefore circulated: 7,512 leader changes in 60 s, and no host was ready. With five voters, the only
host on which the job worked was not reached within 30 s.

Two options were rejected without being built:

- A longer unfitness. An unfit follower is no successor, so a drained or halted leader could not hand over.
- A backoff of the leader's handovers. Balancing returns the group to the one host whose job fails, which then keeps it.

The choice is a preference. A follower whose job fails is the last successor, and never one for balancing or for another
failing job. The heartbeat response needed no new field: `Unfit` together with `CanApply` means this. With five hosts a
group now stays within 12 terms in 60 s, and reaches the only working host within 10 s. The cost is that balancing avoids
such a host for up to 512 ET after the outage.
