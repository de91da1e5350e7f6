# A second process was admitted by a host that lacked the address of its id

Found by a model that tested the catalog.

**Symptom.** With 40 hosts, an empty process started with the id of a running host, and with a seed that had never met that host.
The seed admitted it, refused the real host from then on, and a move gave the second process a group's only copy.

**Cause.** A host stores the addresses of its contacts and group peers only. With no address to check, it found no rival. It then
preferred the announced address to every address that the catalog reported.

**Fix.** Such an address is stored as unchecked, and the host looks the id up. If the catalog or another host reports another address,
the peer is disconnected, and its next handshake checks that address. A member of the catalog also refuses a forwarded registration
with a new address, so that the host calls it directly and is checked.

**Cost.** One more host record in a request to the catalog, at a first contact. The second process is admitted for that round trip,
or while the catalog is down; no move can begin then.

**Test.** `TestSecondProcessIsRefusedByASeedThatLacksTheAddressOfItsID`.

**Rejected.** Waiting for the record inside the handshake would put the catalog on the path of every first contact. Looking up
only known ids misses a host that has just joined, since the list of ids spreads with the polls.
