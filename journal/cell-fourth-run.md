# The cell through faults at its full load

## The question

In [the third run](cell-third-run.md#faults), a pause of 3 s left a backlog in the clients for a minute. A cause was found and removed in virtual time.
Was it the cause on real machines? One machine holds a twentieth of that load, so this takes the nine hosts and six load machines again.
