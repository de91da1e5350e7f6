# `init` began a second cluster beside running hosts of a large one

Found by a model that tested the catalog.

**Symptom.** With 40 hosts in `Peers`, of which three ran with their data, `init` succeeded on the emptied ones.

**Cause.** It asked only the contacts, which are a logarithmic sample of an address book with more than 32 other hosts.

**Fix.** The caller and the lowest host search the whole address book. Each splits the hosts into ranges, and the first host of a range
searches the rest of it in the same way. The range of a host that does not answer is split again.

**Cost.** A few round trips in a cluster of over 33 hosts, and 2 ET for each level of silent hosts.

**Failed attempt.** Asking all hosts directly took 1,019 sockets with 1,000 hosts, and failed the test of a host's cost.

**Test.** `TestInitClusterAsksEveryHostOfALargeAddressBook`.
