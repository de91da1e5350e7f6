# A successful transfer of leadership was undone

- **Found by:** a model that tested the protocol on real processes.
- **Symptom:** `TransferLeadership` returned nil, and the group then moved: 4 to 35 of 300 groups while the balancer was at work; after
  `AddMember` of a host in the preferred zone; and in 5 to 10 of 10 groups right after `SetLeaderZones`.
- **Causes:** A request for the present leader set its pin, but left a transfer in progress. A request for the balancer's own target did not
  set the pin. Any change of the derived list of preferred voters counted as a later request for zones, whenever it arrived.
- **Fix:** The request cancels a transfer that has sent no `TimeoutNow`. Otherwise the call waits for the outcome, and asks the next leader;
  the leader answers no read meanwhile, since that confirms a follower's request. `TransferRequest` and `TimeoutNow` carry the catalog's stamp
  of the latest zones that the sender knows, and only a newer one ends a pin. 0.5.0 skips the fields, and behaves as before.
- **Rejected:** The catalog stamp of the frame. It includes the index of the catalog's membership, so it can exceed a later version.
- **Remains:** If the zones were set through a fourth host, and neither the caller's host, the leader's nor the target's has heard of them,
  the zones count as later. Closing that needs a read of the catalog in every transfer.
- **Cost:** Up to about 20 bytes in two rare messages. Reads wait for one election in the case above.
- **Tests:** `TestTransferToTheLeaderOutlastsItsHandover`, `TestTransferOverridesTheLeaderZonesThatItsCallerKnew`,
  `TestTransferOutlastsANewVoterInTheLeaderZones`, `internal/raft/testdata/transfer/during_balancing.txt`.
