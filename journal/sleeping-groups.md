# Sleeping groups

## Problem

Every group ticked, sent heartbeats and had its housekeeping, whether or not it had calls. An idle host with 30,000 groups used 0.32 cores and
5.8 MiB/s. Each group also checked its own quorum, so a loop that was late with its heartbeats ended leaderships, which made it later.

## Options

| Option | Result |
|---|---|
| Longer heartbeat intervals | Already at 0.3 ET. The cost stays linear |
| Sleep and wake messages, with numbered withdrawals that are sent once, as [first modelled](model-host-liveness.md) | Not built. One lost frame wakes all groups of a pair of hosts, and each proposal to a sleeping group costs a wake-up and a new sleep message |
| A digest of the sleeping set in each frame | Not built. It detects a difference, but not its group |
| Announcements that outlast activity, and withdrawals that every exchange repeats until they are acknowledged | Chosen |

The chosen design separates two facts. *Contact* between a leader and a follower follows from their hosts' exchange for a whole term. *Sleep* is a
local decision of one loop, and needs no message. Since [reads](read-queries.md) do not use announcements, a defect here can cost only time.

## Rules

[sleep.pml](../spec/sleep.pml) finds a replica that sleeps for ever without any one of these.

| Rule | Switch |
|---|---|
| A leader withdraws at the end of its leadership, | `NO_WITHDRAWAL_BY_LEADER` |
| and a follower when it stops following | `NO_WITHDRAWAL_BY_FOLLOWER` |
| A host that drops its list of withdrawals says so by a gap, | `NO_GAP_AT_RESET` |
| at which the peer drops what it has accepted | `NO_DROP_AT_GAP` |
| An announcement from before the last exchange is ignored | `NO_AGE_CHECK` |
| An acknowledgement does not cover the withdrawals of its own step, which can follow the exchange | `NO_REPETITION_OF_LAST_STEP` |
| Another boot resets the exchange | `NO_RESET_AT_BOOT` |

An acknowledgement also names the boot that it is for. The model passes without that, because a wrong one causes a gap. It only keeps a leader from
counting such an acknowledgement as contact.

These are not modelled, and follow from reading the code:

- A leader's contact is the time of an exchange that *acknowledges* a new one of its own. With the time of any exchange, a leader that can
  receive but not send would keep its groups for two election timeouts.
- A withdrawal names its term. A follower that becomes the leader withdraws its support and announces its leadership in one step, and the
  first would cancel the second.
- Only the control lane carries announcements. The data lane is held, so the step in a frame can be later than that of its messages.
- Heartbeat frames to an absent host ask for an answer while a leader sleeps without it. A host that returns with an empty disk shares no group,
  and would stay silent. The first version asked every absent host, and replied to every exchange. Both kept a removed replica's host in contact
  with its former peers for ever, which a simulator script noticed.

## The sweep

Housekeeping has a dozen duties that depend only on time, such as the end of a retention or a periodic hash check. A timer for each would need
every future duty to remember it. Instead a sweep visits 2,500 sleeping replicas in 0.8 ET. On a host with up to that many groups nothing
changes, and at 100,000 such a duty is up to 32 ET late. What must be prompt wakes the replica: a job's fault, or a hash check in progress.

## Results

One run each, with three hosts on four cores. An idle host with 30,000 groups uses 0.038 cores and sends 6 KiB/s, and one with 100,000 uses 0.023
cores. Five hosts with 30,000 groups had used 0.32 cores and 5.8 MiB/s each. With 300 groups on five hosts, the longest wait after a SIGKILL was
39, 31 and 46 ms, against 12, 29 and 48 in alternating runs of the build before these changes and those of the commit path.
