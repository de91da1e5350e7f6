# `/serving` answered 200 on a host whose disk had failed

Found by a model that tested access and deployment. Every request to the host failed, and the probe kept sending it traffic.

## Cause

A replica that has applied its commit index counted as serving. With a failed disk that index stops.

## Fix

A disk failure concerns the whole host, so it fails the probe.

**Cost.** A host whose writes stall for an election timeout loses its traffic until they resume.

**Test.** `TestHostWithAFailedDiskIsNotServing`.
