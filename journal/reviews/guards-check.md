# Access and daily work at 19bc9a52

This is a check by a model that did not write the code. Its scripts are not in the repository. It used one local cluster of 5 groups, with real processes. Each case ran once unless stated.

## Findings

1. **A mount stores a killed job's partial output.** `{ cmd1; cmd2; } > file` commits when `cmd1` exits, although the shell still has the descriptor. After SIGKILL, that fragment has replaced the acknowledged version, contrary to labs.md. In a write-once bucket, with no kill, the fragment stays and `cmd2` gets EPERM. `Flush` checks only the closing and the last writing process. A script showed it in 2 of 2 runs; its control passes.
2. **A lost version can be locked.** After a restore brought back a purged key, `retention set` succeeded. Its deletion is then refused, `status` stays critical, and repair stays stalled on it. `list-unreadable` still advises deleting it.
3. **Misleading errors.** An append that races with another mount's can fail with ENOENT instead of ESTALE (2 of 11 conflicts in one run). While a conflicting backup is refused, `put` says "start more servers".
4. **Unexplained.** With finding 2's version present, `status` said "the safety margin is unknown until the servers are surveyed" for 60 s after a restart, with 75 servers up. It also still counted 90 reduced segments after their rewrite, probably because of an earlier 20-minute retention.

Finding 2 is a [known issue](../../README.md#known-issues), and the advice of `list-unreadable` now names the lock. The other findings are recorded as seen on that commit.

## Held

| Area | Cases |
|---|---|
| Prefix grants | `A` against `AB`, `AB/x`, `A.x`; kept versions; copies and moves across the boundary; expiry; revocation within 1 s, also for a presigned URL and after a restore; the grantor's loss of `admin` |
| Limited key | Its commands refuse servers, other labs and buckets, `*`, `operate` and `audit`. Revocation works. Removal works after `update-ca`, which the first `apply-config` demands. |
| Locks and holds | Delete, purge, lifecycle, version expiry, rewrite, move, a shorter date, S3's governance bypass |
| Six restores | An older backup and two of an abandoned history kept every locked version (13 at the end), extended dates and a withdrawal. A backup that had purged a locked version was refused; the next restore worked. The versions survived `release-lost-shares`. |
| OIDC | Wrong group, audience, issuer and signature; prefixes with `${sub}`; revocation; the audit log names the person |
| Mount | Two mounts, 192 acknowledged appends, 800 reads and 52 files: nothing lost or wrong, including kills of 17 and of all servers. Single killed writers, an overwrite during a read, and concurrent creation behave as documented. |
| `rewrite -r` | Plain and versioned buckets of 600 files, five interruptions each, beside about 60 overwrites and deletes: all contents right, no original version left |
| `replace-zone` | A zone was replaced beside writes, while two revoked servers ran. Without another group and 2 servers, 338 files and 14 locked versions read correctly. |

## Not tested

`coset-deploy` (the new servers were started by hand), servers' checks of certificates outside a limited key's scope, and the end of a retention date.
