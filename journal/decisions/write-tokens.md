# Write tokens

## The problem

A server checked only that a descriptor named its caller. So whoever held a lab's write-only certificate could store all-zero shares under
the ID of a committed segment, on servers outside its placement. A local repair with 13 of those and one real helper gave a lying target
that helper's share, key block included. Repeated for 54 indexes, that reads the file. `TestControlShareWithoutToken` shows it.

## Options

CPU is the writer's and all 75 servers' work for one segment (`BenchmarkAuthorizeWrite`, three runs on a loaded machine).

| Option | CPU | Bytes per message | Verdict |
|---|---|---|---|
| Hash the placement into the ID | none | 10 | Wrong: a server that missed the write can still be filled |
| One secret for all servers | none | 16 | Wrong: the lying server hands it on |
| An Ed25519 signature per server | 7.9 to 9.0 ms | 80 (computed) | Several times the CPU of a whole small write |
| A hash tree over one secret per server (chosen) | 0.21 ms, with the signing key's generation | 130 or 146 | |
| One key per client process, proved once per connection | none | none | Not built. Whoever takes over a gateway gets the tokens of all its earlier segments, and servers need state per connection |

The root replaces the descriptor's random nonce, so the store's index and the catalog's records grow by one byte and not by a 32-byte key.
The price is that the commitment has 128 bits. It needs no collision resistance, because only the writer could prepare a collision.

The seed comes from `crypto/rand` and not from the caller's entropy source. The audit replays one source in every run, which would have
repeated IDs, and a server keeps the first share of an ID.

## Cost on a lab's link

Bytes in both directions above TCP, per write, in virtual time; the mean of 5 files.

| File | Before | With tokens and signed rows | |
|---|---|---|---|
| 100 B | 15,382 | 25,798 | +68% |
| 4 KB | 22,342 | 32,760 | +47% |
| 64 KB | 130,175 | 141,198 | +8.5% |
| 1 MiB | 1,904,477 | 1,925,334 | +1.1% |
| 8 MiB | 15,172,597 | 15,299,078 | +0.8% |

Tokens add 10 KB to a write, so files below about 230 KB miss the goal of 3%. Signatures would add 6 KB and miss it too. Real files are
50 MB and more, and a small write is bound by CPU and round trips, so the tree won.

## One write path

Three handlers each decoded and authorized a write, and each would have needed the token check. They now differ only in how long they may
block: `serveWrites` decodes and authorizes, and makes one call of the store.
