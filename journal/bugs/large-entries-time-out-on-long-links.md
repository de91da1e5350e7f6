# Large entries time out on long links (open)

- **Found by:** a model that tested large entries on delayed links.
- **Symptom:** Entries above 256 KiB time out at round trips of 150 ms or more. In virtual time, one entry of 1 MB from a follower of an idle group does.
  At 50 ms, so do six of a follower's burst of ten, and eight before the host's window existed.
- **Cause, from the code:** The bulk lane starts each transfer at 16 KiB, so 1 MB takes about seven round trips for each hop. A forwarded entry has two hops,
  and a call ends after 1.7 ET.
- **Fix:** None was tried. The lane could keep its window between transfers, but measures its base round trip in the first rounds of each.
- **Test:** `TestLargeEntryOfAFollowerCommitsOnLongLinks` is expected to fail.
