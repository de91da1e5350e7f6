# A client dialled slow hosts more often than its test had allowed

Found by a model that reviewed the changed checks. The longest delay between parallel dials had been halved to 8 ET, and the test's limit raised
from 24 to 28 dials in two minutes. About one client in 150 dialled 25 times.

**Cause.** The random part took up to half of the delay, so the mean was 6 ET.

**Fix.** It takes up to a quarter. The limit is 24 again, which 1,800 clients kept.

**Cost.** While all hosts are slow, a further dial comes a sixth later on average. The longest delay is unchanged. Going back to 16 ET would
have doubled it, and the longest timeout of a watch too.

**Test.** `TestParallelDialsBackOffWhileAllHostsAreSlow`.
