# A second proof of repair with lanes

A model that did not design the protocol derived this on paper, from the study's description, its two prototype patches and [today's proof](../../docs/secrecy.md), whose notation and assumptions it uses. No person has
checked it, and nothing was run. The protocol is not built yet.

| Question | Result |
|---|---|
| Payload against any 12 servers, or 6 servers and 6 links or trunks, with any lying plan and lying servers | **Proved** under the [rules](#rules), also for groups that lack members and for few groups |
| Key against rank below k | **Proved** if key blocks keep today's pad, or have a local plan of 13 dealers inside the group. False under the data's lanes |
| The codeword check | Private and sound, as today |
| The prototype | **Leaks to one lying server**, even with one role per server and group |
| Progress despite one liar | **Fails** at 15 lanes, until the scheduler lowers the number of lanes |
| Files that were repaired at threshold 6; shares that a server of another group holds in a local job | **Open** |

## The protocol

Everything applies to one column of a job. Lane l holds the stripe `x[l]`, for l = 1 to L. Each of t dealers draws a uniform word `w[d]` of C(k). M is an L x t matrix whose square submatrices
are all invertible, as in `mrlrc.NewExtractor(L + t, t)`. The blinded lanes are

    u[l] = x[l] + sum over d of M[l,d] * w[d]

Helper i sends `u[l][i]` to its group's processing node for lane l. That node sends its group's part of `u[l]` at the targets to collector l, or in a local job to the target. The collector sends
target j the symbol `u[l][j]`. The job's **words** are the t words `w[d]` and the L words `u[l]`. A dealer **handles** its word, and a processing node or collector its lane.

**What differs from today.** Today the adversary may see all of u, so no mistake in the aggregation can leak. Here any t + 1 words have a relation that yields stripe symbols. So every aggregation
step is part of the secrecy proof, and servers without a share must validate the plan as strictly as helpers do.

## Rules

Each participant checks 1 to 6 against its signed configuration before it draws, reads or forwards anything.

| | Rule | Without it |
|---|---|---|
| 1 | Today's rules: k, lengths and generations are those of the stored share; the helpers are independent and determine the targets; no index occurs twice among helpers and targets | The target gets another function of all lanes |
| 2 | The plan's hash covers every role, the order of the dealers, L and the items. The lane and column of a symbol are a function of the plan. The plan has one table from group and lane to processing node | Two participants disagree on who handles a lane |
| 3 | **No server handles two words.** It may be a helper, witness, target or relay as well, and both processing node and collector of one lane | A node for 13 lanes reads stripes alone |
| 4 | A processing node is in the group whose values it combines, and need not be a helper. All helping groups have exactly L. A global job has exactly L collectors | A trunk shows all lanes |
| 5 | **t is at least the threshold that `repair.DealerRule` computes for the dealers and collectors together.** That is 12 without the trunk guarantee, or with each in its own group without members. In a local job only the dealers outside the group enter that count | Servers and trunks expose t + 1 words |
| 6 | The ranges have no key block, except in the local plan of 13 inside dealers | Servers of rank 24 read [the key](#key-blocks) |
| 7 | A dealer draws afresh in every run, and sends each symbol once, to the server of that index. A receiver takes one message of the exact length per run, step and authenticated sender | As today |
| 8 | A helper sends nothing before it has all t symbols and its own valid ranges. It fills the last lanes with zeros | Stale memory would be repaired to a target |
| 9 | **A processing node or collector waits for all its inputs, and never substitutes zeros.** It computes the coefficients itself | A target would get a partial sum of every lane |
| 10 | **A target gets only the symbol at its own index.** The collector may compute one as a parity only if the targets are all 15 indexes of one zone | See [the prototype](#what-fails) |
| 11 | A blinded value goes nowhere else: not to the coordinator, a diagnosis, a log or a disk | The coordinator would see all lanes |
| 12 | The data mask is the sum of fresh words from a first part of the dealers and collectors that exceeds its own threshold. At threshold 12 these are the dealers and one collector | 12 dealers know the mask |

## Proof

**Lemma 1.** For fixed stripes, any t of the words are uniform and independent, and determine the others index by index.

Take a dealers' words and t - a lanes. Given the former, the lanes are a known offset plus a square submatrix of M times the other t - a dealt words. That submatrix is invertible, and C(k) is linear over the field. So the
map from w to these t words is a bijection, which acts on each index separately. Hence every word's symbol at index i is a public function of the t chosen words at i and of the stripes at i. ∎

Call a word **exposed** if the adversary sees more of it than its symbols at `I(A)`.

**Lemma 2.** At most t words are exposed.

- As a helper or target, a server receives only symbols at its own index (rules 7 and 10). All else that it receives or draws is a function of the one word that it handles (rules 3 and 9). So a server exposes one word.
- A link is part of the view of one end. Count that end as a server.
- A message that crosses groups has a dealer or collector at one end, is a function of that server's word, and has a group with members at the other (rule 4). So a trunk exposes the words of the dealers and collectors in one
  group without members, or in two groups with members. That is the premise of "Trunks" in today's proof, whose bound is rule 5. In a local job, the group's own dealers send nothing across a trunk. ∎

**Theorem.** The view of a job can be simulated from the shares at `I(A)`.

First let all servers follow the protocol. Extend the exposed words to t, and give them to the adversary whole. By lemma 1 the simulator draws them uniformly, and computes all other words at `I(A)` from them and from the
stripes at `I(A)`. Every message in the view is a function of those values. An aborted job shows a part of it. The stripes may be equal, zero or dependent, so fingerprints and padding need no further argument.

*Lying dealers.* Let a lying dealer's word be any word that the simulator draws. It counts as exposed. What the dealer really sends differs from it by amounts that the simulator knows, and honest servers are linear, so all their
values shift by known amounts. The same holds if it chooses its symbols after it has seen other messages.

*Lying helpers, processing nodes and collectors.* The right output of each is a function of an exposed word, or of symbols at `I(A)`. So the difference from what it sends is known, also if it omits an input. Honest
servers omit none (rule 9).

*Lying coordinators.* The argument uses only the rules, so it holds for every plan that an honest server accepts. Different plans share no draw (rules 2 and 7). A server without a share has no commitment, and a local job has
none at all, so one plan can run several times, and receivers can mix the runs. Give the adversary each word's difference from that dealer's first one, which is independent of the first. All runs are then known shifts of one run, with the same
stripes and the same exposed words.

*Wrong shares.* An honest target stores its right symbol plus known shifts, so the simulator knows the error e of each stored share, and the verdict of its fingerprints. A helper's error is one more known shift. Errors of writes are zero by
the write tokens.

*Composition.* Each column of each job has its own draws. So all jobs, with lanes or with today's protocols at threshold 12, are simulated from `c[I(A)]`, which is independent of the payload for at most 12 indexes. ∎

## Key blocks

The key's adversary may hold any number of servers, so it can expose every word of a data job. That shows only ciphertext.

Under lanes with outside dealers the key would leak. Take the 5 inside dealers, one processing node, and 7 outside dealers in those same 6 slots. These 13 servers have 6 indexes and read a lane at all 14, and a forged plan puts any
key block in it. Doing so in 4 zones gives the key to rank 24.

Global jobs therefore keep the ordered key pad and its relays, with one lane. Local key repair uses the packed protocol today, which is to be deleted. Either replacement is private:

- The ordered key pad, whose proof needs only independent helpers that determine the target.
- Lanes with t = 13 and L = 2, **with all roles inside the group**. Up to 13 of its servers expose 13 words, so the theorem applies, and 14 have the zone's whole rank. It costs 105 bytes per key byte.

## The codeword check

By rule 12 and the count of lemma 2, one mask dealer is not exposed. Its mask word is independent of the job's words, so the projections are a uniform codeword plus shifts that the simulator knows, as today. A collector may deal a mask, because
the count covers its server and its group. The proof of soundness does not use how a target got its ranges, and holds unchanged.

## Groups that lack members, and few groups

- A local job needs all 15 servers, as today. With j outside dealers, one per group, L = 3 + j. So j = 0 works when no other group answers. The costs of 70 at j = 0 and of 31.5 at j = 7 are right.
- A global job has at most as many lanes as its smallest helping group has live servers that do not deal: 13 after the loss of a group plus 2 in one other. No node may take a second lane in place of a dead server.
- One role per outside group needs 12 + L groups. A cluster of 20 with a zone down has 12, so that rule alone would stop repair. Rule 5 is more general: any N servers that yield L pads today are N - L dealers and
  L collectors. So a plan exists whenever one does today, if each helping group keeps one live server that handles no other word.

## What fails

| Where | Sequence | Correction |
|---|---|---|
| The prototype's `collectLane` | With 15 targets it sends the last the sum of the other 14, and no rule keeps targets in one zone. A liar plans 14 targets and itself, in two zones. It gets that sum for 15 lanes, eliminates the 12 dealt words, and has combinations of other indexes' shares. Further plans give further sums, without bound | Rule 10 |
| The prototype's validation | As it says, it checks no role. It also derives a node's lane twice: from the position in the plan, and from the position in the group | Rules 2 to 5 |
| Progress | After a failed check that names nobody, the scheduler draws the roles again. At L = 15 every server of a helping group is a processing node in every draw, so one liar spoils all of them | Halve L after each such failure, down to 1, and draw the nodes again. Exclude a node that crashed, with one lane less |
| Local repair | Fingerprints are linear, so one outside dealer can make the result wrong and keep them valid. Any server of the cluster can plan itself into that role. Today that takes a member | The share stays unverified, and the check follows at once. After a failure, repair without outside dealers. State it in the threat model |
| Renewal | The L pads span only 12 words, and the 12 dealers know them all. They are no sharing of zero for a renewal, and no masks | Renewal keeps the extractor, with more than 12 dealers |
| Beyond the bounds | 13 processing nodes of one group, or an observer of 13 lanes, learn ciphertext without any dealer | State it in the threat model. The key is not affected |

## Open

- **Files that were repaired at threshold 6.** Their proof counts links inside a group without giving the adversary either end's share. Such a link can carry two words, so lemma 2 yields 18 for 6 servers and 6 links. A finer count
  seems possible, but until it exists, or those files are renewed, P3 is not proved for a cluster that has used both protocols.
- **A substitute in another group** that helps a local job sends all its lanes over one trunk. Rule 4 excludes that. The trunk would show its share, and needs its own count.
- The study's rank model has honest servers, sampled adversaries and one whole target group, so it tests only the first paragraph of the theorem.

## Mutants for the audit

A server with two words; 11 dealers; two outside roles in one group at t = 12; collectors in the target group; a processing node outside its group; a node that goes on without one input; the parity for targets of two zones; a key block
in a lane with outside dealers; a mask from the 12 dealers alone; a column whose dealt symbols are used twice; padding that is not cleared.
