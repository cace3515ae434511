# Review of late writes and pinned ranges

This is a model's review of 550a548. It checked both decisions against the code, and then tested 75 server processes and two gateways.

## Verdict

**Late writes:** the argument holds for every mutation that commits. It misses a write that is acknowledged without a commit.

**Pinned ranges:** no counterexample to rules 1 to 4 was found. Rule 5 assumes that a token belongs to one process, and the exemption of `bytes=0-` assumes that it is a reader's first request. Both assumptions fail.

## Finds

Each repeats, and passes its control.

| Class | Case | Cause |
|---|---|---|
| Wrong answer | A forked worker overwrites a key during its parent's `download_file` (boto3 1.26). The parent joins two versions and exits with 0. | The worker inherits the token, even with a new client, so rule 5 applies. |
| Wrong answer | One token reads `bytes=N-` of one version, then `bytes=0-` of the next. | The exemption, which rule 2 of the manual omits |
| Lost write | In a write-once bucket, a delayed DELETE destroys a key after a later, identical PUT was acknowledged. | The repeated PUT records no change. |
| Lost write | Two overlapping `s5cmd mv` of a key onto itself delete it. | Two copies leave one mark, which refuses one delete. |
| Availability | A key was overwritten before versioning was enabled. `s5cmd cp --version-id null` always gets 412. | `isPinned` refuses before it considers the token. |
| Availability | A multipart `s3cmd cp` of an overwritten key always gets 412, and is told to load the settings that it has. | Those give s3cmd static keys. |
| Availability | After a restart of all servers, a presigned URL that worked gets 412 permanently. | Positions lose the downtime, so an overwrite shortly before the signature appears to follow it. |

The 412 also advises "create a new client", but `boto3.client()` keeps its session's token.

## What held

Two runs recorded 2,577 mutations, 73 purges and 2,479 downloads during 34 faults: leaders killed, paused and partitioned, gateways killed and paused, a group killed, and all servers killed. Downloads used tokens, validators, signing regions, presigned URLs and static keys. The checker found no joined versions, stale read, lost write, wrong MD5 or visible refused write, and no effect of 445 provably late mutations.

The AWS CLI 2.9, boto3 1.26, s5cmd, rclone, s3cmd and Arrow completed 606 downloads during overwrites and gateway restarts, all with right bytes. samtools wrote, indexed, overwrote and queried a file without faults.

## Not covered

Restores, upgrades, tombstone expiry, differing clocks, delayed bodies, TLS, write-only gateways, mounts and secrecy.

## Outcome

| Find | Outcome |
|---|---|
| `bytes=0-`, the repeated write-once PUT, overlapping moves, the version `null` | Fixed, each with a test |
| s3cmd's copy | The settings define a shell function that gives s3cmd a token. A program that starts s3cmd directly still gets 412 |
| A presigned URL after a full restart | Fixed for URLs that a running gateway has served. Others can get a needless 412 |
| The forked worker | A limit in the manual: it shares the token that reads its own writes, as a thread does |
