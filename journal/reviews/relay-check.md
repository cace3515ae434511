# Check of the key relays

A model that wrote neither the proof nor the code derived the proof again and compared the code with it. No person has checked them. The computations were
one-off programs, and are not in the repository.

The secrecy proof holds, and no promise for the key became weaker. The flaws were in liveness and in the wording of the limits.

## Flaws

| | Flaw | Evidence | Outcome |
|---|---|---|---|
| 1 | **One relay could stop every global rebuild.** The coordinator waited for its reply without a timeout. Holders and dealers could do that before, but only to their own jobs | With a mock that never answers `Prepare`, no share was rebuilt in 75 virtual minutes | Fixed: `TestLyingRelaySuspendsRelays`, `TestWithheldReplyTimesOut` |
| 2 | **Some failures never led to a plan without relays.** The count was per job, overload did not raise it, and the bisection after an invalid plan reset it. A relay chooses the code of its failure, and the server that it names | One batch of 32 segments took 313 attempts and 2 minutes with an overloaded relay, and 126 attempts with one that reported a helper as invalid | Fixed by a backoff for the whole scheduler: 2 attempts in each case |
| 3 | The bound of 4 indexes per trunk held for one configuration only. Adding a group moves relays, and jobs without relays add their own exposure | In the rank model, 25 of 382 adversaries with a trunk exceeded the bound after the relays moved | The bound is withdrawn. Relays promise nothing against trunks |
| 4 | A server needed a forged plan to learn its index of a file that is placed elsewhere. For the key, a relay and any target or coordinator now learn it passively. The claim already counts that index | Reading | Stated in the claims and the threat model |

A lying relay can still delay each batch by 2 minutes, and one batch by an hour for each backoff.

## Computations

The rank model shares no code with the product: an LRS code over GF(256) with 3 zones of 4 slots and 3 groups per zone, at k = 5 and 7. It verifies
maximal recoverability on all 4,096 sets. Each adversary accumulates 12 random plans, and sees every blinded share and projection. Plans omit random
relays, repeat indexes among witnesses, and give relays other roles. A relay without a share runs 3 times under one run ID, and each receiver takes a random one of those
runs. The adversary's servers replace their symbols at random. The relays move twice, except in the row for trunks.

| Adversary or control | Adversaries | Learned more than the shares at their indexes |
|---|---|---|
| Servers, at each set of indexes of rank k-1 | 1,527 | 0 |
| The same, with links in place of some servers | 382 | 0 |
| Servers and a trunk, with all relays, counting the indexes of the relays in its groups | 382 | 0 |
| Control: a relay of another index | 382 | 330 |
| Control: a sum that lacks words | 382 | 382 |

On the production code, with 5 zones of 5 slots and k = 14:

| Property | Result |
|---|---|
| Senders and mailboxes agree. A relay sends only to its own index, and the pad to one member at most. Each sum has the words of all dealers from its index on | Holds in 4,094 random plans |
| A repeated relay, or one that is not the configuration's, is rejected | Holds in 906 plans |
| A relay that changes pads, or pads and masks, makes no target store a wrong share, even without witnesses | Holds in 28 jobs: both lies, by each of 14 relays |

## Not checked

- The rank of the full code with relays, and how many trunks reveal the key under the scheduler's own plans.
- A replay and a change of configuration on running servers. Both were read in the code, and computed in the model only.
- Clusters of mixed versions, and the number of connections.
