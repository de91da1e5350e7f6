# A barrier passed a proposal that waited for disk space

Found by a model that tested the core. On a leader with 1 MiB of space, `Term.Barrier` returned nil while an earlier proposal of
2 MiB was neither appended nor refused.

**Cause.** A command that does not fit waits for a handover. The leader went on with the later proposals, and a barrier's empty
entry needs no space.

**Fix.** Once a proposal stays pending, the later ones do too. Membership changes neither wait nor hold others.

**Cost.** Such a barrier waits for the handover, and then ends with `ErrTermEnded`.

**Test.** `TestBarrierDoesNotPassACommandThatWaitsForDiskSpace`.
