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

## The upgrade

The design expected global repair to wait until all groups run the new release. But the documented rolling restart waits for health between groups, and so does a rollback with the old binary. A group that was lost
during an upgrade would also have stayed unrepaired. Only the local protocol could be deleted: it needs one group, which restarts at once, and global repair is its fallback.

The old global protocol turned out to be lanes with one further dealer in place of each collector, and with all lanes in one message. `legacy.go` accepts and plans that form until the upgrade has ended, in 120 lines.
It can go with the next release. Renewal will need the same extractor, which stays in `mrlrc`; `dealWords` takes any drawing function.

## Files repaired at threshold 6

[Their proof](packed-local-repair.md) covers 6 servers and 6 links. In the one group that may have more than 6 of those, it counts 6 servers A, n <= 6 links among the 9 other slots, and 6 - n further servers or trunks.
It needs that no other job shows a share at the ends of those links. The review could only count two words per link. This finer count has not been checked by anyone else.

1. A and the further observers expose at most t - n words. A link from a processing node to its collector carries only their lane: count that word as exposed, and drop the link. Fix the exposed words, extended to t - n.
   Any n of the others are then uniform codewords, and determine the rest index by index.
2. Each remaining link between h and j carries the word of h at index j, and the word of j at index h. So at most n further words are seen at each index, and they are independent there.
3. The indexes involved are one zone and at most 6 others. The only relation among them is the zone's parity. If some slot has neither a link nor an index in `I(A)`, that does not apply, and all these symbols are uniform.
4. Otherwise a leak needs one combination of words that is seen at each of at least n + 3 slots. The links have 2n ends, so at least 6 of those slots have one link and see one word, which must be the same for all.
   At most 2 servers of a group handle one word. So there would be 6 links from those two, which touch at most 8 slots, and not the n + 3 = 9.

For the masks, one trunk in place of the n links exposes all dealers and collectors of that group, as before. `TestLinksInsideGroupShowNoShare` checks five shapes of links on the real code, and finds the leak with one server more.
