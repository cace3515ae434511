# Only one follower ever renewed the lease for the leader

**Found by** a developer (a model), by reading.

**Symptom.** If the leader and the first follower reached only the voters, the catalog refused, although eight others could have renewed the lease.

**Cause.** The fallback was fixed, so that overloaded voters would not all dial every server.

**Fix.** A voter whose renewal fails takes the last turn, and its polls say so. Still only one follower asks at a time.

**Cost.** One optional field in the polls. Each follower that fails takes 3 s.

**Test.** `TestSecondFollowerRenewsTheLeaseWhileTheFirstReachesOnlyVoters`
