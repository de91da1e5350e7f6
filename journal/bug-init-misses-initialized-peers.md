# `init` began a second cluster beside running hosts of a large one

Found by a model that tested the catalog.

**Symptom.** With 40 hosts in `Peers`, of which three ran with their data, `init` succeeded on the emptied ones.

**Cause.** It asked only the contacts, which are a logarithmic sample of an address book with more than 32 other hosts.

**Fix.** The caller and the lowest host ask every host of the address book until it has answered once.

**Cost.** Those two hosts briefly dial all their `Peers`, once in a cluster's life.

**Test.** `TestInitClusterAsksEveryHostOfALargeAddressBook`.
