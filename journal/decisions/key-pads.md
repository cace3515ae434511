# Key pads in one direction

## Problem

The design has every helper deal a whole random codeword for the key: 3,672 messages and 2,916 random symbols per key symbol. With 780
small files per placement that was 910 MB of a rebuild's 2,500 MB, and each helper held about 4 MB of words and inbox. A profile of 600
servers showed 57 of the rebuild's 200 CPU-seconds in page faults, which on this virtual machine cost about 10 s per GB of fresh memory.

## Choice

The threshold is N-1, so the pad rests on a single honest dealer, and that dealer need cover only the honest helpers. Order the helpers, and
let each deal to those before it and to the targets: the last honest one then covers all honest ones ([proof](../../docs/secrecy.md#proof)). This
departs from the design's wording, "all the helpers, with threshold N-1", in the words dealt but not in the guarantee.

| | Whole codewords | One direction |
|---|---|---|
| Messages with symbols | 3,672 | 2,241 |
| Random symbols | 2,916 | 1,485 |
| Inbox of a helper | 54 messages | 2, because they are added on arrival |
| Code | A call whose response carries the other direction | Plain deliveries |

The helpers must now be linearly independent, which every participant checks. The scheduler's always were; two tests used 14 helpers at
k = 10 and now use 10. It was measured only together with the pacing of [repair-pacing.md](repair-pacing.md): page faults fell from 57 to 11
CPU-seconds, entropy from 14 to 6, and the traffic from 43.6 to 39.8 bytes per rebuilt byte.

## What does not reduce the connections

They remain 2,241 per placement, and with the data dealers' they are two thirds of a small rebuild's CPU time.

| Idea | Why not |
|---|---|
| A balanced tournament in place of the order, so that each helper dials equally often | It leaks. With 14 corrupt targets and 15 honest helpers, each honest word has about 8 random symbols, and the targets see 14 combinations of them |
| A sparser graph | With all targets and 39 helpers corrupt, any 15 helpers must stay connected. That allows dropping the edges inside groups, 15% of all, and needs masks of 14 symbols per edge |
| One fixed server per share index deals for all 8 placements | It is private, since sets count by share index, and would save 15,000 of 28,000 connections. But those 69 servers would carry 4 times the mean traffic, and servers that hold nothing of a segment would know its key's pad. Built later: [key-relays.md](key-relays.md) |
| Pads relayed under end-to-end encryption | The key's secrecy below rank k would become computational |
| Connections that stay open | 480 per server: 144,000 handshakes and about 10 GB for 600 servers on one machine |
| X25519 alone between servers | A quarter of a handshake, but recorded traffic would lose its protection against a quantum computer |

SecP256r1MLKEM768 in place of X25519MLKEM768 took a handshake from 1.53 to 1.33 ms (one run of `BenchmarkHandshake`), because Go has
assembly for P-256. It is now the only key exchange that a dialer offers.
