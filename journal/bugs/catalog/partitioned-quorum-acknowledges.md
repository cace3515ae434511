# A quorum behind a partition acknowledged deletes that a recovery lost

**Found by** the author of [the lease](recovery-in-a-partition.md) (a model).

**Symptom.** Seven voters and a lab were cut off, and the lab's delete succeeded. After `recover-catalog --confirm` on the other side, the key was readable again.

**Cause.** The lease ends before the new catalog serves, but for up to 10 s the old quorum acknowledged commits that no survivor could have.

**Fix.** After a commit, the leader waits for an answer of every voter. If one is slow, has missed heartbeats or takes over 50 ms, it renews the lease instead, and
concurrent mutations share that renewal. A recovery needs a voter and 46 servers, so either result excludes one behind a partition that began before the proposal. Puts are included, because
the smaller side of a large cluster can hold a whole placement. Rejected: making deletes wait for new voters as puts do, which breaks the promise that they never wait; and a renewal
for every mutation, which costs 600 requests in a healthy fleet.

The first fix counted any message that arrived after the proposal. A reviewer (a model) showed that with one zone 15 ms away, messages from before the partition confirmed a delete begun up to 10 ms after it.
Now a voter counts once it has acknowledged the entry, or echoed the timestamp of a heartbeat sent since the proposal. The timestamp is in Raft's heartbeat context, which every release echoes.
The same rule decides a put's voter margin. Rejected: the acknowledgement alone, which makes mutations wait for the slowest disk.

What no rule can keep is a commit from before the partition that only the cut-off quorum holds, and that is the loss of a quorum which `--confirm` states. For 10 s, reads on the smaller side can also see a mutation whose outcome was reported as unknown.
With all 10 voters cut off only a restore is possible, which gives up everything since the backup anyway.

**Cost.** A mutation waits for the slowest voter, for at most 50 ms plus a round trip to 30 servers. While a voter is down or slow, each batch of mutations sends one small request to every server. With fewer than 30 servers and a missing voter, mutations fail at once instead of after 10 s.

**Test.** `TestPartitionedQuorumAcknowledgesNoDeleteThatARecoveryLoses` and `TestMessagesFromBeforeAPartitionConfirmNoDelete`. `TestDeleteDoesNotWaitForALostGroupPlusTwoVoters` guards the availability.
