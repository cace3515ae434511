# The catalog's lineage

## Problem

Nothing authenticated which catalog is the cluster's. Seven voters that a recovery had left out returned after its three survivors were
replaced, and served old versions. A cold start with one group on old disks revived a replaced catalog, which erased acknowledged files.
And any server could offer a map with a higher version, which named the voters that everyone then believed.

## Formats

    Lineage { CatalogID, Index, Voters }   Index is the Raft index of the membership. Index >> 40 is the recovery count.
    Link    { Lineage, Signatures }        A signature is Ed25519 over a label, the cluster ID and the Lineage, with the signer's certificates.
    Chain   []Link                         At most 1,024 links.

A recovery already moved the log to the next multiple of 2^40, and a restore now does too. So one number orders lineages by (recovery count,
membership index). Each recovery and restore draws a new `CatalogID`. Two lineages **conflict** if they have one recovery count and different
IDs, or one index and different voters. A recovery's own link yields to a lineage whose voters have changed since, because it may have been interrupted. The signed configuration holds one lineage, the **anchor**. A server stores its chain in
`data/catalog-lineage`; a client keeps it in memory.

## Who signs

| Event | Signer |
|---|---|
| `cluster init` | The CA: the anchor is the initial voters. |
| A change of the voters' servers | Two voters of an earlier lineage of the same catalog. A member signs only the non-joint membership that it has applied. |
| Recovery, restore | The administrator's certificate, with a count above any that the servers show. |
| Upgrade, or a new anchor | The CA: `admin fetch-lineage`, `cluster set-lineage`, `admin apply-config`. |

Verification starts at the anchor and skips the links at or below it. Expiry is ignored. A revoked administrator's signature is void; a
revoked voter's is not, because every replaced machine would otherwise break the chain. The leader refuses a configuration under which its
chain would not verify (a retired CA, a revoked signer of a recovery), and names the commands that embed the current lineage.

Each voter collects the signatures itself after it has applied a change. The new link follows the earliest lineage of the chain that has two
of the signers, so the chain grows only when the voters have turned over. A change keeps a quorum of the voters, and the leader starts
the next one only when the last is signed.

## How it spreads

The map request carries the caller's lineage, and any server answers with its chain and configuration if they are newer. A caller
asks the voters of its lineage, and then random servers. Four times a second each member asks one random server among the other voters and the servers
that its map has down: servers that follow another catalog do not report to this one. A healthy cluster opens no connection for this.

## Rules

- **Map.** A process accepts a map only if two voters of its lineage return it from their own state, with open gates, to one fresh request.
- **Queries** go only to the voters of the caller's lineage. A lookup is sent to them at once, beside the map request, so a read has no added round trip.
- **Stop.** A member that verifies a higher recovery count, or a conflict, serves nothing and ignores Raft. It keeps its database, because
  the recovery may have to be repeated, and moves it to `catalog-fenced/` once the new catalog has changed its voters or invites it.
- **Recovery.** The command asks every server for its chain, takes states only from that lineage's voters and the members that they name, signs the
  survivors, and has the link stored by (servers + 15) / 2 + 1 servers, 46 of 75, before it changes a voter. Fewer need `--confirm`.
- **Cold start.** A restarted voter that finds no quorum of open gates passes its gate only after as many servers have shown their chains. The two sets share
  more than a group. A voter that has just been created from a bootstrap or restore file is exempt.
- **Restore.** The link is in the restore file, and spreads from the new voters. Its count skips 99, because the servers that stored a recovery may be down.
- **Join.** A server becomes a member only at the invitation of a voter of its lineage, which a second voter confirms.

## Upgrade

A configuration of an earlier release has no anchor. Until it gets one, a process without a chain takes the newer map of any two servers, and nothing is
signed or stored. Servers restart one group at a time. The anchor is signed last, and is the switch for every change of a stored format.
No message changes its layout; the map request and response gain optional fields.

## Limits

- Two servers that were voters together since the anchor can forge a lineage, and so can an administrator. A new anchor ends the former.
- A quorum that was running, cut off or paused, when the operator confirmed a recovery serves clients that have not heard of it until its voters reach a server
  that has: about a second after the network heals, or 5 s if every survivor is down.
- A recovery that was confirmed on fewer servers, or a restore, is safe against a cold start only once that many servers have fetched a map from it.
- A lying leader, or a voter that lies about its log in an election or a recovery, is outside this design.

## What failed on the way

- The first design let any server invite others into a catalog. A member signs what its leader gives it, so one server could have collected the
  signatures of two former voters. Hence the rule for a join.
- The map named new voters before their lineage was signed. A test that stopped the 3 survivors of a recovery as soon as the map showed 10 voters left a running
  catalog that nobody could follow, in 2 of 2 tests of one run. The independent check had predicted it. Members now sign as they apply the change, the map and
  waiting writes follow the signatures, and `recover-catalog` accepts a running catalog that has lost its signers.
- Only the request for the map carried the lineage, and only to fetch a newer one. A voter that a later lineage named, and that still ran the earlier
  catalog, answered maps, lookups, listings, statements and mutations from that. A test showed all five.
- A search for the lineage drew 4 new servers in each round. Voters behind the gate no longer serve a map, so in an outage every server connected to every other.
  One of the 4 now changes per second, and a server that is asked by one with a higher lineage asks back.

## Options

| Option | Why not |
|---|---|
| The lineage in the replicated state | Voters of two releases compare a hash of that state, so the upgrade could not roll. |
| The lineage in every request's header | The envelopes are CBOR arrays, so the previous release's clients would be locked out. It is in the body, which was unused. |
| A sole survivor signs the next voters alone | It was built first. That one server could then forge a lineage until the next anchor, even after it had left the voters. |
| The CA signs recoveries | The CA is offline, and a recovery is urgent. |
| Every configuration embeds the current lineage by itself | The offline CA cannot know it. It embeds the last one that it was given. |
| Every server gossips with random servers | Each would end up with a connection to every other. |
