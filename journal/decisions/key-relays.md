# Key relays

## Problem

Key pads need a message between every two helpers ([key-pads.md](key-pads.md)), and a lost group's 8 placements share no helper. So its rebuild on 600 servers
opened 31,607 connections, most of them for key pads.

A sparser graph does not help. A helper's neighbors must have about rank k, unless one of them has the helper's own index.

## Design

Sets count by share index, so any server of an index may see that index's pad. One relay per index deals for all placements, and passes its sum to the member.
[docs/secrecy.md](../../docs/secrecy.md#proof) has the proof, and [relay-check.md](../reviews/relay-check.md) a model's check of it.

| Question | Options | Choice |
|---|---|---|
| A relay is down | A second and third relay; any server of the index; the member itself | The member. A group plus 2 servers can take three fixed relays, and a free choice would be the coordinator's. A plan without relays is then the previous protocol, message for message, so there is one code path |
| Mixed versions | A new protocol name; a retry without relays; the signed end of the upgrade | The last. An old relay answers "no role", which would have split the batch |
| The assignment | A list in the configuration; a function of its groups | The function. It needs no operator, but most of a zone's relays move when it gains a group |
| The order of the helpers | The planner's; by share index | By index. Otherwise two relays dial each other |
| The scrub | With or without relays | Without. It reads a participant's "invalid" as a wrong share, so one relay could cause findings in every placement |

The first proposal claimed that relays also hide the key from 6 trunks. That needs every relay in every plan, and so cannot be had together with repair
while a relay is down. The limit stays in the threat model.

## Gain

The loss of one group of 40, in virtual time, with one job for each placement and one run each. A connection counts for the first request that it carries.

| Cause | Without relays | With relays |
|---|---|---|
| Key pads and masks | 18,922 | 3,853 |
| Data pads and masks | 7,234 | 7,149 |
| Projections | 676 | 6,533 |
| Blinded shares and masked values | 10 | 483 |
| The coordinators' calls and probes | 726 | 1,135 |
| The throttle | 4,039 | 3,576 |
| All | 31,607 | 22,729 |

**We had expected 15,000 fewer, and got 8,900.** Each holder sends its projections to each target, on a connection that the key pads used to open.

600 processes with 50,000 small files and 266 requests per second, on an otherwise idle machine with 32 vCPUs. Three alternating runs each:

| | Without relays | With relays |
|---|---|---|
| CPU-seconds | 162, 164, 180 | 140, 145, 157 |
| Rebuild, after the grace period | 19.1, 21.7, 27.0 s | 17.6, 17.6, 18.4 s |
| Read p99 ratio | 1.46, 1.55, and one run with a disturbed healthy period | 1.35, 1.40, 1.62 |

## Cost

The relays carry the key traffic of all placements: about 120 messages of 40 bytes per segment each. That is nothing beside a file of 50 MB, but with small files a helper
that is also a relay stands out. On 150 servers the busiest helper carried 2.2 times the mean in two runs, where earlier rebuilds of larger clusters had 1.3 to 1.5.

## Not built

| Idea | Why not |
|---|---|
| Data pads through relays | A trunk from a relay's group shows 2 indexes, so 6 servers and 6 trunks would see 18 |
| Projections through relays | A relay could change an honest holder's, and would count as a lying holder of every file |
| Signed projections, passed on by the coordinator | It would save 6,500 connections. But every job would verify 900 signatures, and take another round trip |
