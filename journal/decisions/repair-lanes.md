# Repair in lanes

## Problem

Secrecy made repair cost 70 bytes per rebuilt byte for a server, and 10 across zones for a group. There were two protocols, a signed threshold that traded secrecy for bytes, and two shapes of aggregation.
A group's rebuild sent everything through one processing node per group. [A second proof](../reviews/lanes-proof.md) of a prototype with lanes gave 12 rules, and found that the prototype leaked.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Key blocks | The ordered key pad, in local jobs too. The blinded blocks precede the first lane in its messages, because the key's proof gives the adversary all of them. So any job may mix key blocks and data | A second set of lanes with 13 inside dealers: 105 bytes per key byte against 119, but 210 further messages against 105, and a second table of roles |
| Lane of a processing node | Its position in one table, group by group | The prototype derived it twice |
| Number of lanes | `sqrt(12 * data bytes / 23 KiB)`, at most 15. A job of small files then has about as many messages as before | Always the most: 1,900 data messages for any job of a group |
| Few groups | One search over the words that a trunk may expose. It takes the fewest dealers per lane | One role per outside group, which gives 3 lanes on 20 groups, and no plan with a zone down |
| Zones | The targets' zone has 4 dealers and no collector, each other zone 2 dealers and a quarter of the collectors. The busiest zone sends or receives 1.5 bytes per rebuilt byte (computed) | On 5 groups, all dealers in the target group: 15 lanes and 6.7 bytes across zones against 13 and 7.2, but 2.9 out of one zone against 1.7 |
| A liar that no check names | Halve the lanes after each mismatch, and after each other failure but the first. The second rule is needed because a processing node can also blame others | |
| Outside dealers of a local job | None from a group with a suspect. None at all after a mismatch, two failures, or suspects in two groups | None after any failure: one crashing server would double the bytes of the whole zone's repairs |

## CPU time

`go test ./internal/repair -run '^$' -bench Job`, and the same benchmark of 790e806, alternately, 3 times. All participants are in one process, on loopback sockets, without handshakes or the targets' writes.
The 32 vCPUs (Intel) had a load average of 190, so only the ratios mean anything. Each new job has one key block, with relays if it is global. The old jobs have none.

| CPU-seconds per rebuilt GB | 790e806, jobs of 1 MiB | 40 groups | 5 groups | Ratio on 40 | Ratio that the target needs |
|---|---|---|---|---|---|
| A server | 277, 286, 302 | 106, 106, 108 | 220, 228, 242 in jobs of 4 MiB | 0.37 | 0.34 |
| A group | 77, 79, 83 | 45, 47, 50 | 44, 48, 51 | 0.59 | 0.43 |

**Neither target is met.** In a profile of a server's job, TLS, its copies and the system calls took 59%, which is 2.2 CPU-seconds per GB sent; the study's roofline assumed 1.28. The rest was entropy 12%, zeroing 9% and field
arithmetic 10%. Each byte is copied four times outside the kernel, because `crypto/tls` seals and opens records in its own buffers.

| Change | Alone | Verdict |
|---|---|---|
| [ChaCha20 with AVX-512](entropy.md) | 3.5 to 4.6 GB/s per core, where the profile showed 1.2. It was 12% of a server's job and 5% of a group's | Kept |
| Local jobs of 8 MiB in place of 4 | 106 to 108 against 106 to 123 | Kept |
| Global jobs of 8 MiB | 44 against 49, in one run | Not kept: with one lane a dealer would need 552 MiB |
| Jobs of 2 MiB; 1 MiB; 128 KiB | A group: 61; 87; 365. A global job with a key block has about 5,500 messages of 0.1 ms each, half of them for the key | |
| No interval between the coordinator's calls, from 1 MiB on | 140 ms less per global job (computed). 5.5 round trips remain, or 110 ms at 20 ms | Kept |
| The GFNI kernel on this processor | Slower for these shapes: 6.4 against 4.2 us for 14 x 14 | Not selected, as before |
| One-way key messages; drawing and sending in cache-sized pieces; not zeroing blinded values | Perhaps 4% each (guessed) | Not built. The first hides a broken link until the job's timeout, and the last weakens a promise |

Server processes, with all cores busy: 5 groups rebuilt 1.3 GB of a group with 11.4 bytes per byte, 7.2 of them across zones, in 61 to 67 CPU-seconds per GB. On 40 groups a server's rebuild took 10.5 bytes per byte
from other groups, as computed. Its 94 MB were too few for a CPU figure: the check that follows, over 8 placements, and 600 idle processes dominated. A group's rebuild on those 600 processes did not finish in
3 minutes at a load average of 500, with servers that missed their heartbeats, and was stopped.

A wrong guess: the first run sent 104 bytes per byte for a server, not 70. The map still showed the restarted target as down, so it got no role and the job had 2 lanes. Members now count as up.

## The audit

It took 12 minutes on one core. A fifth of its cycles searched all earlier seeds for each write key, and now tries the newest first. All tests but the gateway's run in parallel, which took 4 minutes at a load average
of 250. With no limit on the fleets of 75 servers, their handshakes outlasted a job's start timeout. The mutant with 12 mask dealers survived at first, because random roles seldom gave the adversary all 12.

## The upgrade

The design expected global repair to wait until all groups run the new release. But the documented rolling restart waits for health between groups, and so does a rollback with the old binary. A group that was lost
during an upgrade would also have stayed unrepaired. Only the local protocol could be deleted: it needs one group, which restarts at once, and global repair is its fallback.

The old global protocol turned out to be lanes with one further dealer in place of each collector, and with all lanes in one message. `legacy.go` accepts and plans that form until the upgrade has ended, in 120 lines.
It can go with the next release. Renewal will need the same extractor, which stays in `mrlrc`; `dealWords` takes any drawing function.

## Files repaired at threshold 6

Their proof, in `docs/secrecy.md` of 790e806, covers 6 servers and 6 links. In the one group that may have more than 6 of those, it counts 6 servers A, n <= 6 links among the 9 other slots, and 6 - n further servers or trunks.
It needs that no other job shows a share at the ends of those links. The review could only count two words per link. A [second model](../reviews/extents-and-lanes-code.md#files-repaired-at-threshold-6) has checked this finer count.

1. A and the further observers expose at most t - n words. A link from a processing node to its collector carries only their lane: count that word as exposed, and drop the link. Fix the exposed words, extended to t - n.
   Any n of the others are then uniform codewords, and determine the rest index by index.
2. Each remaining link between h and j carries the word of h at index j, and the word of j at index h. So at most n further words are seen at each index, and they are independent there.
3. The indexes involved are one zone and at most 6 others. The only relation among them is the zone's parity. If some slot has neither a link nor an index in `I(A)`, that does not apply, and all these symbols are uniform.
4. Otherwise a leak needs one combination of words that is seen at each of at least n + 3 slots. The links have 2n ends, so at least 6 of those slots have one link and see one word, which must be the same for all.
   At most 2 servers of a group handle one word. So there would be 6 links from those two, which touch at most 8 slots, and not the n + 3 = 9.

For the masks, one trunk in place of the n links exposes all dealers and collectors of that group, as before. `TestLinksInsideGroupShowNoShare` checks five shapes of links on the real code, and finds the leak with one server more.
