# Balancing went past the mean beside recovering hosts

Found by the simulator: `TestControllersLeaveEachOtherAlone` failed in 5 of 360 random number streams (`-script-stream` 156, 231, 250,
290 and 326). A group moved between two hosts that had no fault.

**Cause.** When all round trips rise at once, some hosts suspect most of their peers, and take the priority "recovering" for 3 ET. Such a
host receives no groups, but keeps its own and hands over its excess. The plan left these peers out of the mean. With 0, 3, 4, 4 and 4
leaders, the host with 3 saw a mean below its own load and gave one away. So did those with 4, and another handover had to undo the first.

**Fix.** The mean includes each recovering peer unless it has a whole group less than the planning host.

**Failed attempt.** Counting only the peers with a higher load fails once they have handed over: they drop out of the mean while the
recipient's report is still old.

**Cost.** A host beside recovering peers that keep more than the mean can wait 1 ET longer before it hands over.

**Not changed.** The false suspicions. At that moment, a host cannot tell a delay of all links from a fault of its own.

**Test.** `TestBalancingCountsTheLoadOfRecoveringHosts`.
