# `declare-lost` and `catalog rebuild --lost` accepted a running host

Found by models that tested the catalog and the operator's tools, and in a review. The host then halted its replicas.

| Trigger | Cause | Fix |
|---|---|---|
| One broken link, or a move after which the caller lacks the address | Only the caller probed | The catalog's voters and the host's contacts probe too |
| The host returned while the command waited for the catalog, which then committed it with that host's vote | The probe was never repeated | A failed attempt withdraws the command. A pause or a changed record restarts the probe |
| A rebuild got the answer "loading" | That counted as silence | Any answer from a directory with data refuses the rebuild |

The first fix restarted the probe only for a changed record, which missed the second row.

**Cost.** `declare-lost` always takes 2 ET, and up to 37 hosts dial the lost one. Hosts of earlier releases are no witnesses. A command that
a leader has appended just before it loses its majority can still commit later.

**Tests.** `TestDeclareHostLostRefusesAHostThatOnlyTheCallerCannotReach`, `TestDeclareHostLostRefusesAHostThatReturnsWhileItWaits` and
`TestRebuildRefusesALostHostThatIsLoadingItsData`.
