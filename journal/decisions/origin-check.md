# Refusing a server's kept key

## Problem

[Renewal](../reviews/renewal-proof.md) gives nothing against an intruder who visits servers and keeps their TLS keys. Repair only sends to configured addresses, so a kept key fetches nothing by itself.
But it can pose as a dealer. With enough kept keys the intruder chooses a whole pad, and one server that it still holds then sees shares.

## Options

The intruder can sign whatever the server can, so only the address tells them apart. [The design](access.md#servers-keys) already counts whoever controls an address as holding that server.

| Option | Why not |
|---|---|
| Peer keys in a signed chain, and a pin for each pair of servers, as designed | A handshake per pair and key, nearly a million at 990 servers. The keys must survive a wiped or rolled-back disk. A wiped server trusts its first dial, so the promise rests on the address anyway |
| A peer key in memory only, confirmed by a TLS connection to the address | Pads flow one way, so it doubles the handshakes of a rebuild, which are its largest cost with small files |
| Comparing the source address | Fails behind NAT, and cannot tell two servers behind one |
| **Asking the address for a secret of this TLS session, without TLS** | Chosen |

So no key changes. The only one that counts for repair is the session's, which the address must confirm again every minute.

## Rule

A server runs a request in `transport.RepairMethods` from another server only within 60 s of the start of a successful **origin check** of that connection. It asks again after 30 s of use, in the background,
and never while the connection is unused. Requests that wait keep their order.

**Argument.** A server answers only for sessions that it has dialed, and no two TLS 1.3 sessions export the same value. So an intruder's connection is confirmed only while the intruder answers at the address,
and is refused 60 s later. Whatever a server sends, or takes as a response, is on a connection that it has dialed to that address. TLS on the check would add nothing, because the intruder has the key that it verifies.

A server of release 0.4.0 cannot answer, and is exempt. Once the upgrade has ended, all requests under its ALPN identifier are refused, so an intruder cannot claim that exemption.

## Cost

A new connection with its first request took 2.04 to 2.12 ms of CPU time without a check, and 2.31 to 2.38 ms with one: 13% more. That is both ends on loopback with one processor, in three alternating
runs of 400 connections on a loaded machine. The first request also waits two round trips. The effect on a whole rebuild was not measured.

## What a kept key can still do

- With the address, or as an active attacker on the path to it, everything that the server can. Pins would have refused that at the servers which had advanced theirs.
- Send Raft messages as a voter, and sign a lineage or a takeover. Thirteen kept keys of a group and a spare that the intruder holds give it any index of that group.
- Deny service, as any lying server can.

So a known intrusion still calls for `replace-server`. A denied check is logged with the connection's source address.
