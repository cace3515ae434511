# A rolled-back group, earlier acknowledgements and diverged replicas

## Problem

A review rolled back one group of a 5-group cluster, which holds two voters, while four others had missed a write. The gate
settled for six answers after 1 s. One term had two leaders, 27 of 40 reads were stale, and the replicas stayed diverged.
A second test rolled back two voters between their acknowledgement and the commit, and lost the write.

[restart-gate.md](restart-gate.md) had called the first case a limit of the information. That is true, but the right
answer to a lack of information is a refusal.

## How many answers

| Option | Result |
|---|---|
| Always 7 of 10 | Safe, but a cluster of 10 or more groups could no longer start with a zone plus 2 down. |
| voters - quorum + v + 1, with v the most voters in any group | Safe. It also refuses when the crowded group is among the silent ones, or never restarted. |
| Subtract only the restarted voters of one group among those that answered | Chosen. `TestRuleMatchesExhaustiveSearch` shows, for every set of answers in four layouts, that it accepts exactly the safe ones. |

## Earlier acknowledgements

The library never lowers a match index, so the leader cannot simply forget an acknowledgement.

| Option | Result |
|---|---|
| Raise the term at every restart | Correct, but each voter's restart costs an election of 0.5 to 1 s. Not built. |
| Rejoin under a new ID at every restart | A snapshot per restart, which takes minutes at 50 million files, and no help in a cold start. Not built. |
| Vectors of boot IDs on every acknowledgement | A rolled-back disk cannot count its boots, and unordered IDs need a second round. Not built. |
| Take the leader's own log position; if it does not answer, fence its term | Chosen. `TestRestartOfAFollowerCausesNoElection` restarts 8 voters in one term. |

The fence term is fixed at the first sufficient set of answers. Recomputing it would let ten restarting voters outbid each other.

## Earlier votes

Abstaining in the highest reported term is not enough. A candidate may hold the forgotten vote for a later term that no
answering voter has seen yet. My first idea was to abstain one term further, but a pre-vote does not raise the voter's term, so the
candidate's lead has no bound. Vote tokens close the case without a clock: whoever answered the gate votes only for a candidacy
that began afterwards. Tokens travel in pre-vote responses and in the polls, so an election takes no extra round.
This hole was found by reasoning. No run has shown it.

## Comparing states

| Option | Result |
|---|---|
| A running hash of applied entries | Cheap, but it starts from nothing on a stored catalog, and misses a state that differs although the log does not. |
| An incremental hash of the key-value set | Needs a read before every write, and a scan for each range deletion. |
| A full scan at a checkpoint entry, paced and spaced by its cost | Chosen. It needs no stored record. |

A diverged replica often fails on the next command, before any checkpoint, and used to end its server. Discarding the state
after every such failure would erase all replicas on a bug in the state machine, so it first asks whether a quorum has applied the entry.

## One lying follower

"Two voters agree" is not enough: a liar can agree with a voter that is merely behind. The pair must come from above the four
lowest applied indexes. Comparing version IDs would still let the one voter that sends the segments falsify them, so voters
vouch for a digest of the whole answer. `TestOneLiarCannotDecideARead` enumerates the liar's choices.
