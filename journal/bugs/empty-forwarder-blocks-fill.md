# An empty forwarder kept a restored catalog filling

Found by the simulator: `TestSeedsWithForwarders`, seed 3186. After a restore of which only host 11 had data, the fill never ended,
so the catalog could create no group. The restored group kept its leader.

**Cause.** The hosts waited for each other. Host 11 sent its first request to its forwarder, an empty host. That host could not forward
until the catalog was finalized, and could not join until the catalog knew the restored groups. Both needed the report of host 11. It still
counted as a forwarder because it was new, a rule from when a host's first answer ended that state. Its own polls kept postponing the
request's expiry, so it told host 11 to wait for ever.

**Fix.** A new host that cannot forward holds requests only until its own first answer. Then it refuses them, and the caller asks a member.

**Cost.** Until the catalog is finalized, the callers of such a host ask the members directly, as those of a registered host do.

**Test.** `TestRestoredHostReportsPastEmptyForwarders`.
