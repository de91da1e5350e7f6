# Healthy groups hide the overload of a host's other groups (open)

- **Found by:** a model that tested overloaded disks on real processes. 0.5.0 has it too.
- **Symptom:** 30 groups on hosts 1, 4 and 5 get twice what the disks of 4 and 5 carry, while groups on hosts 1, 2 and 3 get 7 MB a second. The 30 groups commit
  under 2 of 10 possible entries a second, and about 80 to 90% of their high-priority calls fail. Without the other load, none does.
- **Cause, from the code:** A commit of a healthy group frees the room of all earlier dispatches in the host's window, and the intake limit needs most of the
  host's bytes to be late. Neither sees a queue on a subset of the peers.
- **Fix:** None was tried. The window and the lateness would have to be kept for each peer or set of voters.
- **Test:** `TestHealthyGroupsHideNoOverloadOfOtherGroups` is expected to fail.
