# A lost host without an address counted as silent

A model that read the catalog suspected it. A survivor at a new address, with only itself in `Peers`, led beside two healthy hosts.

## Cause

The wait for an objection ended after its time, whether or not a request could be sent.

## Fix

The wait begins once the host has an address of every lost member. The status names those that it lacks.

**Cost.** A survivor at a new address must list the lost hosts in `Peers`.

**Test.** `TestRecoveryWaitsForTheAddressOfALostHost`.
