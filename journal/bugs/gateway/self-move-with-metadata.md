# A move onto itself with new metadata deleted the object

**Found by** the third client tester (a model).

**Symptom.** `s5cmd mv --metadata run=7 s3://B/d/k s3://B/d/` deleted the only copy. So did `s3cmd mv --mime-type`, and a move in parts by s3cmd or the AWS CLI that did not send the metadata back exactly.

**Cause.** A move copies and then deletes. With other metadata, its copy equals a valid update of the metadata.

**First fix.** The gateway remembered such a copy, and refused that client's next delete. With two gateways in turn, `s5cmd mv --metadata` still deleted the only copy and exited with 0.

**Fix.** The version's record in the catalog has the mark, and the delete is refused there, once, within an hour. The copy and the delete must both be from s5cmd, s3cmd or `aws s3 mv`;
mc and rclone compare the two names themselves. In a write-once bucket such a copy is refused, because a repetition commits nothing and would leave no mark.

**Overlapping moves.** The first mark was a flag, so of two moves at once, the second delete removed the key; a model's review showed that with a relay. The mark is now a count, which every copy onto itself carries on.

| Rejected | Why |
|---|---|
| The mark in sealed metadata | Each delete would read shares, 1,000 for a batch, and could not clear the mark |
| Refusing the copy | It breaks every update of metadata by those tools |
| A mark for every program | s3fs-fuse copies each large file onto itself, so its `rm` would fail |

**Cost.** After an update by one of these tools, their `rm` must be repeated, once for each update. A move still deletes the key if its refusal is lost and the client repeats the delete, or if it pauses for an hour.
So does a move by download and upload between two names of one cluster, or by a program's own copy and delete, as at Amazon.

**Tests.** `TestEachPendingMoveOntoItselfRefusesOneDelete`, `TestGateway/self-move`, `TestGateway/write-once-move` and `moves.sh` of `make interop`. By hand, 28 moves and 2 copies by s5cmd, s3cmd, two AWS CLIs, mc and rclone,
of 10 bytes and 70 MiB, with each delete sent to a second gateway, all kept the object.
