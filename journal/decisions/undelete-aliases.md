# One history for every point in time

## Problem

An undelete moved a version to the top of its key's history, with its old time and a list of restore times. That had two faults. S3 clients select
by `LastModified`, so for a time after the undelete they chose the entry that was undone. And once the version in between had expired, nothing
showed that the restored one had ever been replaced, so `undelete --as-of` restored it for the wrong time.

## Options

| Option | Result |
|---|---|
| List the version with the time of its undelete | Right afterwards, but the key is missing at every time before the mistake |
| The gateway lists it once per period | Needs a key's whole history across pages, and a job that deletes older entries would destroy the current version |
| Copy the data, as on S3 | Right, but restoring a bucket would cost its size in traffic and quota |
| Leave an alias in the former position | Chosen |

An alias has the sequence of the entry that it replaces, so it expires in order, and expiry always removes the oldest part of a key's history. Each
kept version also records when it was replaced, which exposes the gaps that `rm --version` and a suspended bucket leave. An alias's ID shares 12 bytes with
its version's, so a client can still check a lookup's answer against the signed head segment.

These records change the replicated state, so they start with catalog format 3. Undeletes from before keep their old form, with both faults.
