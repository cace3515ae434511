# Changing a running fleet

## Offline CA, online checks

The CA's machine cannot ask the cluster whether a change is safe, so a change has two steps: `coset cluster` signs it, and
`coset admin apply-config` checks it against the live servers.

The first design let `remove-group` sign anything, and relied on the catalog to refuse a group that still held shares.
That is not enough. Every later configuration inherits the removal, so an urgent revocation would be refused with it.
And the files of a new server carry the newest signed configuration, which other processes accept from it, with or without
the catalog. `remove-group` therefore needs a receipt that only a finished drain prints. It is a hash of public values:
it stops a mistake, not an administrator. The other changes are still only checked when they are applied.

## Is it safe to stop this?

| Option | Verdict |
|---|---|
| Count live servers per placement | Wrong: a server with a new disk is live and holds nothing. `TestUnsafeChangesAreRefused` has this case. |
| Subtract from the margins that the groups report | The reports lag, and a dead server is subtracted twice, so one dead server anywhere forbids stopping a group. |
| Probe the remaining servers for every segment of the affected placements | Chosen. It is exact at the time of the probe. |

The probe sends 32 bytes per segment to each server of a placement. For 2 million segments that is 4.8 GB for the whole
fleet, and an eighth of that for one group of 40 (calculated, not measured).

## Rolling restart

| Batch | Batches for 600 servers | Cost while a batch is down |
|---|---|---|
| One server | 600 | none |
| One group | 40 | rank falls by 14 in its placements |
| One zone | 5 | new files get dimension 40, permanently: 2.7 stored bytes per byte |
| One slot in every group | 15 | no rank, but slots 13 and 14 each hold 5 of the 10 initial voters, so the catalog stops |
| One server of every group, with at most one voter | 15 | no rank, one voter |

The last is the default. The local parity that repairs one loss per group also pays for the restart.

## Rebalancing small clusters

Placements move whole. With 5 groups there is one placement, so a sixth group gets new files and no old ones. Splitting
a placement would fix that, and was not built: from 2 groups per zone there are placements enough to balance with.

## What running the manual showed

The commands of `docs/deployment.md` and `docs/operations.md` were extracted and run in order from the .deb, on a fresh
Debian 12 root with 90 servers on loopback addresses, real `ssh` and `sudo`, and a stand-in for `systemctl` and `journalctl`.
The units ran separately, under real systemd in an emulated machine: one server of a 75-server cluster, and a gateway
(`systemd-analyze security` rates both 1.2). All 75 servers in that emulated machine did not finish installing in 10 minutes.

- `rotate-ca finish` directly after `coset-deploy renew` was refused, rightly: the last servers had not yet reloaded their
  certificates. `coset-deploy renew` now waits for the reload interval.
- One run wrote its first file at dimension 40 on a healthy cluster. With no segments, `wait-healthy` returned as soon as
  the catalog answered, before the groups had reported. It now also waits, up to 4 s, for the map to list the live servers.

## The test under load

`TestFleetChangesUnderLoad` makes every change while one client reads and overwrites in an open loop, and allows no failure.
All runs were on a 32-core machine with a load average of 200 to 800 from other work.

| Cores | Operations per second | Result |
|---|---|---|
| 32 | 25 | 837 and 986 operations in two runs, none failed |
| 2, shared | 25 | 557 of 3,931 and 264 of 4,510 timed out; no wrong answer. In the run that logged times, all were in the rolling restart, and most were writes. |
| 2, shared | 5 | 520 operations, none failed |

At 25 operations per second an undisturbed cluster used 1.1 cores and the client 0.25, so two shared cores have no room for
restarts and repair. The test's rate was therefore changed to 2.5 per core, at most 25. Overload is the likely cause, not a proven
one. The failures lasted a minute, so it is also open whether retried writes prolong it: a write gives up on a server after
750 ms of silence, and encodes again. The test [later passed](../bugs/catalog/overload-costs-quorum.md) at 25 per second on two cores, and has that rate again.

The same test found that a revoked lab got exit code 4, not 5, once any initial voter was down or removed: the client required
every candidate to reject it. A quorum of rejections now suffices.
