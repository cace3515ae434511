# What earlier releases added and fixed

[CHANGELOG.md](../../CHANGELOG.md) has their upgrade steps and changed behavior.

## 0.4.0

### Fixed

- A mutation that had timed out could replace a later one. Ranged downloads could join two versions. Copies, moves and conditional requests through the gateway could lose or revert a write.
- Recoveries, restores and old disks could start a second catalog, reuse sequence numbers or return deleted files.
- Servers could erase intact shares after a permission error, a swapped directory or forged key blocks, and a confirmed purge could leave shares.
- An outdated copy of `ca/` could readmit a revoked key or return a withdrawn grant.
- `sync`, `get` and `undelete` could overwrite newer data, or store or restore the wrong contents.
- Moves, drains and rebuilds stalled on full disks. `status` could overstate the margin. Overload took clients and gateways beyond their memory limits.

## 0.3.0

### Added

- The grant `operate`, `cluster set-min-dimension`, `admin check --reported`, `admin retired-disks`, `admin confirm-audit-export`, `coset-luks` and `repair_deadline`.
- `sync --checksum`, `--update`, `--exclude` and `--min-age`; `expires_at` for gateway keys; `RewriteOptions.Version`, `Conditions.IfNotPurged` and `Client.GetPurgeTime`.

### Fixed

- One lying server or voter could forge the map, a listing or an acknowledgement, or have live shares erased. Three could destroy a file in a rebuild or a move.
- A replaced catalog could return. A damaged share index could delete intact shares. A purge could succeed while a stopped server held a version.

## 0.2.0

### Added

- Versioning, `undelete`, `rm --purge`, `sync`, `check-md5`, `rewrite`, `admin recover-catalog`, `admin scrub`, `admin list-unreadable`, `admin publish-certificates` and `cluster update-ca`.
- The gateway's key pairs, access log, CORS rules and virtual-hosted requests; `Client.PinVersion` and `Options.DialContext`; the disk monitor and `repair_dscp`.

### Fixed

- One server with a write-only certificate could read a lab's files through repair, and one with a past reader could forge a read. Write tokens and signed rows prevent both.
- A group that restarted from old disks could lose a commit or elect two leaders. An outdated `ca/` could undo a revocation.
