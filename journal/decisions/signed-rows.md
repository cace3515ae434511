# Reads that a past reader cannot forge

## The problem

Every reader learns the segment's GCM key, and GHASH is linear. Adding 1 to one block and H to the next keeps the tag. Both blocks lie in one
share, and a read fetched exactly k shares, so one server with a revoked reader's help made 20 of 20 reads return chosen bytes.

The budget was 10% of read throughput, no round trip, and 3% of the bytes on a lab's link.

## New files: signatures

Only a signature holds with a group down, and against wrong shares that repair stored. Single-core costs, on rows of 42 KB:

| Step | Cost | Per byte |
|---|---|---|
| Decoding and AES-GCM, as before | | 0.5 ns |
| SHA-256 with SHA-NI | 1.5 GB/s | 0.67 ns |
| BLAKE3, `github.com/zeebo/blake3` (AVX2) | 2.4 GB/s | 0.42 ns |
| BLAKE3, `lukechampine.com/blake3` (AVX-512; chosen) | 4.7 GB/s | 0.21 ns |
| An Ed25519 verification per row | 50 us | 1.2 ns |
| One per 16 rows (chosen) | | 0.07 ns |
| AES-CTR in place of GCM, whose tag the signature makes redundant | 5.7 against 4.5 GB/s | saves 0.04 ns |

GCM stayed: the saving is small, and inside the sealed chunk the proof needs no new secrecy argument.

A list of hashes at the end of the segment would cost a range a second read, and a writer the whole segment in memory. So each row carries its
own path and its run's signature, 240 bytes. Storage grows from 1.80 to 1.81. A payload under one row has no path.

Wrong guess: I expected 10% of the client's CPU, and the first version added about 30% to a download's user time. The profile showed three parts:
the hash (7% of all samples), a copy out of the workspace, and signatures (7.5%). The writer's batches had often 3, 4 or 19 rows, so 500 MB had 1,195 runs
instead of 737. Rows are now opened in place, and write batches and decoding chunks end at multiples of 16.

## Stored files: witnesses

| Option | Reader's CPU per MiB | Bytes | Verdict |
|---|---|---|---|
| Fetch 6 more shares | about as for digests | +11% (computed) | Over the budget |
| 6 random projections, each under its own challenge | 0.39 to 0.47 ms | few | Needs fresh secret challenges, and errs with probability 2^-64 |
| 6 BLAKE3 digests, compared with re-encoded shares (chosen) | 0.22 to 0.25 ms | few | No challenge |

A small read used to ask 3 spare servers. It now asks 6 witnesses in their place, so it waits for the slowest of 60 and not the 54th of 57.

Three ways to lower the number of witnesses had to be closed:
- The catalog's map says that they are down. The client asks them anyway.
- The catalog names a group without the shares. The client then asks the zone's other groups.
- An independent check by a model found the third: one liar can make repair store any number of wrong shares on honest servers, marked
  unverified, and I had counted those. Answers now carry the mark.

Correcting errors conflicts with detecting them. With a group down, the 60 shares have distance 4, and a forgery by 3 servers looks like one wrong
share. Such a read of format 1 used to be corrected, and is now refused.

## Cost

Bytes on the lab's link for a first read, above TCP, in virtual time; the mean of 5 files.

| Read | Before | Format 2 | Format 1 with witnesses |
|---|---|---|---|
| File of 100 B | 11,969 | 12,252 | 12,454 |
| File of 4 KB | 17,271 | 17,552 | 17,476 |
| File of 64 KB | 99,232 | 99,970 | 95,130 |
| File of 8 MiB | 10,976,544 | 10,982,942 | 10,925,736 |
| 4 KB of that file: first; later | 109,225; 109,225 | 115,877; 67,250 | 104,674; 64,763 |

The first range includes the trailer's row, which for this one file size grew from 28 to 33 KB. Format 1 misses 3% for the smallest file, at 4.1%.

Throughput through the gateway, on loopback, with the first release and this version alternating on an idle machine. It includes every other change in between.

| Work | First release | Now, format 2 |
|---|---|---|
| 32 ranges of 8 MiB at a time, MB/s | 3,053; 2,965; 2,661 | 3,062; 3,185; 2,867 |
| One stream, MB/s | 1,150; 1,176; 1,170 | 1,081; 1,124; 998 |
| Gateway's CPU for the first row, seconds | 65; 68; 71 | 68; 67; 71 |

A second series, on a busier host, added a cluster that the first release had filled. Only its last pair of runs had the host's cores to itself.

| Work | First release | Now |
|---|---|---|
| Format 2, ranges of 8 MiB, MB/s | 3,080; 2,186; 3,036 | 2,920; 2,093; 3,140 |
| Format 2, one stream, MB/s | 744; 968; 1,158 | 1,197; 1,032; 1,225 |
| Format 1, ranges of 8 MiB, MB/s | 1,474; 2,901; 2,986 | 2,524; 2,809; 2,882 |
| Format 1, one stream, MB/s | 1,134; 1,178; 1,160 | 1,087; 1,231; 1,149 |
| Files of 4 KB with 13% writes, per second | 2,556; 3,462; 4,266 | 4,692; 4,967; 5,227 |
| Only writes of 4 KB, per second | 1,436; 2,613; 3,111 | 2,175; 2,309; 2,600 |

Small writes lost 12 to 16% in the last two pairs. Tokens account for 0.2 ms of CPU per write; the rest was not attributed.

The first version alone, before the two corrections, took 0.47 to 0.54 s for `coset get` of 1 GB against 0.41 to 0.50 s.

## The padding oracle

`openRow` returned before GCM if the padding was not zero. Under a false length from the catalog the padding is ciphertext, so a server could test
guesses by timing. The tag now comes first.
