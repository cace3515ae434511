# A lookup in the leader's zone waited for two slow voters

**Found by** a run of `TestLookupDoesNotWaitForSlowVoters`, which counted 2 round trips. It then failed 2 of 23 repetitions.

**Cause.** A lookup tolerates two slow voters, but asked only one other for the version when the nearest was slow. It spares the leader, so in the leader's zone that other voter was a distant one,
chosen at random for each client. The test failed if the election put the leader in the lab's zone and the test slowed exactly that pair.

**Fix.** When the nearest voter is late, the lookup asks the next two for the version.

**Cost.** One more copy of the version, only in such a lookup.

**Test.** `TestLookupInTheLeadersZoneDoesNotWaitForTwoSlowVoters` tries every pair with the nearby follower. It failed 3 of 3 runs before, and passed 12 of 12 after.
