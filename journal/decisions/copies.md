# Copies and renames without moving data

## Problem

Renaming 2 GB moved 6.2 GB over the lab's link, and a withdrawal missed a renamed copy. [The design](new-formats.md#names) makes a copy a new head. This entry says what was built, and where it differs.

## Options

| Question | Option | Outcome |
|---|---|---|
| Who may name other keys' segments | A hash tree of the sources in the descriptor, which each server checks | Only recipients of prefix grants need it |
| | **A mark in the descriptor, which servers accept only from a reader of the whole bucket** | Chosen. A recipient encodes again |
| What references count | Part lists | A plain version has none, and would need its record changed |
| | Each source | A file of 0.4.0 with 250 parts would add 100 KB for each rename |
| | **The last source** | Chosen. It dies last, so it identifies the list also while a death takes several ticks |
| A copy below a prefix grant | Encode again if a grant covers the key | That query scans up to 200,000 grants, and a later grant needs statements anyway |
| | **A name statement for each key of a source** | Chosen. Only in a bucket with grants, after the first commit was refused for their lack |
| Quota | Charge shared bytes once | The charge would have to move between labs when the original is deleted |
| | **Charge every copy** | Chosen. A move keeps its charges |

A rename of 2 MB takes 41 to 47 KB in both directions, for each of the four layouts (`TestCopiesShareTheSegmentsOfEveryLayout`). The head grows by 23 bytes per appended part and 75 per stored one.
On a local cluster, `coset mv` of 1 GB took 0.2 s, and its CopyObject with s5cmd 0.09 s.

For 2 GB that the AWS CLI stored in parts of 8 MiB, a new `coset mv` process sent 198 KB in each of three runs, with its 75 TLS handshakes.

`TestMoveUnderFaultsLeavesExactlyOneName` cancels a move, drops its connections and cuts the leader's power, at several points each. `TestSourcesLiveAsLongAsAnyUser` compares random copies, moves, deletes and purges with a model.

## Wrong guesses

- A test of the gateway assumed that a PUT always overtakes a copy of 2 MB onto the same key. The copy now often commits first, and the PUT gets the documented 503.

## Not done

- `UploadPartCopy`, and so `aws s3 cp` and `mv` above 8 MiB, still move the data. So does a recipient's rename.
- [Copy sets](copy-sets.md) cover the copies that were encoded again.
- A recipient can read a copy only while the lab that signed its statements may read the bucket, or after `grant create` is repeated.
