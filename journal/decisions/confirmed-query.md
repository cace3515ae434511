# One confirmed query

## Problem

"Two voters must agree" was written four times, each asking one voter after another, and not at all for listings, refusals or
acknowledgements. The copy for statements compared states by position, so one voter could put a live ID at a dead share's position. In a
reproduction that erased all 74 honest shares of a file. Another server acknowledged a write that no voter had received.

## Reads

One call now asks two voters at once, so the usual case takes one round trip. After a disagreement it asks a third, and then all the others
together: answers that are requested one after another never agree on a key that changes faster than a round trip.

Pages differ whenever a write falls between the two answers.

| Option | Result, on paper |
|---|---|
| Equal pages only | A listing of a busy prefix may never end. |
| The common prefix of two pages | A liar shortens every page to one key, and a listing chases a growing tail. |
| Settle each difference by a lookup | Needs another query for common prefixes, versions, uploads, parts and index entries. |
| Settle each name by the pages of further voters (chosen) | One function for every listing. A name that changed once has two equal answers among three. |

The price is that a page is no longer one snapshot: each key was true at some time during the call. Both voters also record the listing in the
audit log. That was overlooked at first, and a test that counts the records found it. The leader now pairs equal records of different voters.
A flag that lets the second request skip the log would have let a lab skip it for both.

A merged page first ended early, and a program that read one page took the rest for absent. Every listing that has a limit now continues until its page is full.
Two fields of a merged page were also wrong: the position within a key's versions, which one voter could withhold, and the index's last sequence, which was 0.
A scrub that began beside a write therefore called its pass complete after one chunk.

## The leader

Any voter could answer as the leader. It could state a false status, and keep a coordinator's reports until the real leader marked that group down, which
lowers k on 5 groups. Asking a second voter with every report would double that traffic, so its word holds for 10 s. A backup still comes from one voter: a second
one has no snapshot at the same index to compare it with.

## Writes

| Option | Result, on paper |
|---|---|
| Look the key up after the commit | Needs the read grant, and fails if another write follows. |
| Ask a follower through ReadIndex | Adds the follower's round trip to the leader, and the leader's to a quorum. |
| Ask a follower at the same time as the leader | Adds almost nothing, but a slow commit makes the hedge ask every voter. |
| Ask a follower for the stored result in its applied state (chosen) | One round trip. An applied result is committed, so only its absence needs ReadIndex. |

In virtual time, with 30 ms between the zones and a client in each, the mean small write took 86.8 ms before. Asking the next voter in the client's
order made that 111.7 ms, and asking the nearest one 87.0 ms: it learns of the commit as soon as the client does. A listing took 75 to 90 ms before, and 78 to 93 ms after, in three runs each.

A server's own mutations are not confirmed. It acts only on later queries, and during a rolling upgrade it must work with voters that lack the call.
