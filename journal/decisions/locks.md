# Retention dates and legal holds

## Problem

In a versioned write-once bucket, an administrator purged a clinical file and stored other bytes under its key. [The design](access.md#locks) and [its review](../reviews/access-design.md#the-other-parts) give the rules.
This entry says what was built, and [the catalog's README](../../internal/catalog/README.md#locks) how it works. One model wrote the code and its tests, and [another](../reviews/keys-and-locks-code.md) has read them.

## Rules

| Question | Option | Outcome |
|---|---|---|
| Modes | Compliance alone | Most cases of ceph/s3-tests use governance, and so does its cleanup |
| | **Both** | Chosen. It costs a field and a flag. The command line sets only compliance |
| Time | The leader commits the median every minute | A default retention would be short by the age of the last commit, and after an outage by all of that |
| | **Each command carries it, and the state stores none** | Chosen. 0 means unknown, at which no date has passed |
| An expiry meets a lock | The bucket's task waits | One version would stop a bucket's expiry for 10 years |
| | **It skips the version, and a table in order of dates revisits it** | Chosen. Withdrawals use the same table. The catalog's own time cannot order that, because it stops without a leader |
| A withdrawn current version | Move it behind a delete marker | The administrator could read it only by its ID |
| | **It stays current, and clients omit it from listings** | Chosen. At first they listed it, so one withdrawn patient would have ended every `get -r` of a cohort |
| Who hides it | The head's holders too | A reader that has the manifest needs no head, and any other needs a lookup |
| | **The catalog** | Chosen |

At first an administrator could copy a withdrawn version. Another model's test showed that `mv -r` then made it readable under the new name without a word, so every copy is refused.

A client of 790e806 takes an unknown outcome of a delete for a success, and any response to a purge for a complete one. So a locked delete has the old outcome "denied", and such a client's purge gets an error after it has taken effect.

## Restores

| Option | Outcome |
|---|---|
| A date in each share's record | A version that is newer than the backup keeps its shares and loses its name. Store format 4 has the two fields; nothing sets them |
| A record with the head's 75 holders, as designed | Repair and moves must carry it, a restore must collect all records, and clients of 790e806 cannot write |
| Refuse a backup from before the last lock | With a default retention that is every backup |
| The leader pushes a log | A server cannot tell who leads, so one liar could forge a lock on all of them |
| **A log that servers fetch from two voters** | Chosen. It is independent of placements, and a restore reads only the entries after its backup |

On all 600 servers each locked commit would cost 600 syncs, so only 75 to 149 keep the log. An entry of a file of up to one extent takes 217 to 318 bytes there, which is 3.5 GB a year if all of Tinmoor's 30,000 daily files are locked.

| Put of 4 KB in virtual time, 20 ms between zones, median of 21 | |
|---|---|
| Without a lock | 70 ms |
| Locked; voters answer keepers after ReadIndex | 170 ms |
| Locked; voters answer from their applied state | 100 ms |
| Limit for this protocol: one more round trip across zones, and one within a zone | 90 ms |

An inserted version may find its sources in the backup: in its unfinished upload, whose abort would erase them, or in the original of a copy. So a reference now marks the original, and a copy's entry names it.

## Checks

- All 39 object-lock cases of ceph/s3-tests at `5b39871` pass (`-k object_lock`), on a local cluster. They passed again after the refusal of [conflicting backups](../bugs/restore/abandoned-backup-erases-locked-version.md).
- The AWS CLI 1.45 set and read every kind of lock. A client of 790e806 wrote under a default retention, and could not delete, rewrite or purge the version, or suspend versioning.
- `TestNoMutationDestroysALockedVersion` sends 1,500 random steps. `TestNoRestoreLosesALockedVersion` adds 20 restores of backups from any command of any earlier history.
- The versioned client of the simulation and the fault campaign holds one version of every fourth key, and requires it after every restore.

## Not done

- An inserted version has no tags and no name statements. Its key's history lacks the unlocked versions and delete markers of the lost period, so a deleted version can become current.
- Keepers never compact their file, and it keeps the names of purged keys.
- `status` does not show how many keepers are current, and nothing lists the locks that end soon.
- The time of a restore with millions of entries was not measured. Each command takes 256 KiB of them.
- A locked file that was written at a lower dimension keeps it, because a rewrite is refused.
