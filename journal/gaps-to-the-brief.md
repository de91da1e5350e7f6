# Where the promises are narrower than the brief

A model that compared the documents with the brief found nine such gaps. These are arguments, not tests. A model that reviewed them accepted
rows 3, 4, 8 and 9, and found the parts of the others that are marked as open or as choices.

| The brief says | The gap | Why it remains |
|---|---|---|
| Every proposal returns within 2 ET | Only in a process that runs | A stopped process executes no return. Open: a running, overloaded host can be late too. A choice: a remote call is several proposals, which the caller's context bounds |
| "Not leader" means never appended | A remote `NotLeader` means not applied | A choice. The client repeats attempts within a session. An attempt whose session is evicted is appended before any host can know that, and never reaches the state machine. `Unknown` would be true too, but would forbid a safe retry |
| A committed entry survives any crash of a minority | An unwitnessed rollback of a volume | That is no crash. Host 2 acknowledges an entry and is rolled back, or crashes before it gets the entry. With host 1 silent, hosts 2 and 3 see the same in both runs, and must wait in the first and commit in the second |
| A job never commits an action after its term | The fence is on the append | A successor that holds the entry cannot know whether the silent leader has counted a majority for it, so it must commit it. It does so before any action of its own term |
| Every action is fenced | Only calls on the job's group, through its `Term` or with its context | The library does not see outside actions, so their receivers get the term as a token |
| Commits resume within 5 s | Conditions on ET, disks, addresses and restores | An election needs timeouts and syncs, which must fit into 5 s. A majority that may be an outdated copy cannot both serve and keep committed entries. The README lists those waits |
| No growth in threads or memory | The fleet's check has allowances | The Go runtime keeps threads at their peak. Open: [the heap's growth](heap-growth.md) has bounded causes, but two samples show no plateau, and the allowance of up to 48 MiB is several times an idle heap |
| Leader-only work is drained when its term ends | A job can ignore its context, or run on a cut-off host | Go cannot end a goroutine. A successor that waited for a silent host's job would never start after a crash |
| Simulate up to 1,000 machines | No complete run of the current code at that size | It can be closed, but needs those machines |
