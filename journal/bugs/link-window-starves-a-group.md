# Busy groups kept another out of a link's window

Found by a model that tested the core. Beside six groups with entries of 4 MiB, a seventh committed nothing for 15 s.

**Cause.** Waiting groups are woken once the window is half empty, but any other group could refill it before that. A group that
was woken and found the window full again was not queued again, because it still counted as waiting.

**Fix.** While groups wait, the window counts as full for all. A woken group is queued again if it finds no space.

**Cost.** A window that has filled drains to half before it is refilled. The order is not strictly first in, first out: a group
whose acknowledgement causes the wake-up is flushed before the others.

**Test.** `TestGroupsThatFillALinkWindowStarveNoOtherGroup`.

**Rejected.** Letting every group with nothing in flight send would leave a link's bytes unbounded in the number of groups.
