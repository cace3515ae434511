# Puts that wait for new voters saturate the others

**Found by** [the run at full size](../../decisions/full-size.md).

**Symptom.** After the loss of a zone at 2,660 operations/s, each voter's machine received 40,000 to 57,000 packets/s. The new voters copied 5 to 10 MB/s, the leader changed 4 times, and after 3 minutes 73% of the reads failed too. A further group was down, which explains a small part of those.

**Cause.** A call that has failed for 12 rounds searches for a newer map, in case its voters have missed a restore. It did so also while the leader only refused it. No newer map exists then, so each search asked all voters
again and again: 710 requests for one put in 30 s. Every fourth round also asked all 9 followers who leads.

**Fix.** Once a second voter names the refusing leader, the call asks no further follower in that round, and does not search. One liar cannot stop the search. A put now sends about 32 requests in 30 s. At full size the followers
received 16,000 to 18,000 packets/s, as when healthy, and 2.4% of the reads failed. That run also had [the fix of the dials](../client/dials-keep-an-overloaded-machine-down.md).

**Cost.** The pause between two attempts grows to 2 s, so a put can end that much later after a long wait.

**What remains.** Puts still time out until the join ends, and their 4,000 refusals per second slow it to a third of its rate. Clients of 0.5.0 still search.

**Test.** `TestMutationThatAConfirmedLeaderRefusesOnlyWaits`, `TestRefusalsOfAnUnconfirmedLeaderDoNotStopTheSearchForOtherVoters`.
