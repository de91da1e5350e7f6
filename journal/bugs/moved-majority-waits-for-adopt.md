# A moved majority waits for `adopt`

Known from [clones-and-copies.md](../clones-and-copies.md). It is a safe refusal, and every new address now needs a command.

**Symptom.** A new address for a sole voter, for a majority, or for one voter while another is down stops the groups until `adopt`. A majority
that is remounted after its replacement waits for the other directories, or for `recover`. The status names the step.

**Why it stays.** Two runs: (a) the volumes of hosts 1 and 2 move; (b) images of them start at those addresses, after the originals have
committed an entry without host 3 and stopped. Host 3 and both directories have the same bytes. (a) should serve, and (b) would lose the entry.
Only the operator knows which it is. The same holds for one voter while another is down: host 1 is either moved, or an image from before
an entry that its original committed with host 2, which is down.

**Test.** `TestMajorityThatMovesToNewAddressesServesOnceItIsAdopted` shows that the step works.
