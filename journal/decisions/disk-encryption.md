# Erasing discarded disks by key rotation

## Problem

A disk leaves every week, often dead, and counts against the 12 servers for the life of its files.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Threshold | 3 of 5 Tang servers, one per zone | 4 of 5 leaves no spare while a zone is down. With 2, old keys that survive on two machines undo the erasure. |
| Recovery passphrase | None | It would open every discarded disk, whatever Tang forgets. |
| Rebinding | Add a slot from pinned public keys, unlock with it, then remove the others | `clevis luks regen` accepts whatever keys the network returns, needs every Tang server, and changes the slot before its token, so a crash between the two loses the volume. |
| Deleting old keys | Disable, check every server, then erase | With one step, a server that was missed is found at its next boot, and a missed zone at the next power failure. |
| The server's key | Its own volume on the system disk | On the data disk, each weekly replacement would need the CA. |
| `doctor` without any encrypted server | A note | As a problem it would fail for ever on self-encrypting disks, which a server cannot see. |

## What failed

Two bindings to five Tang servers exceed the default 16 KiB of LUKS2 metadata, so the first rebind failed. Volumes now have 256 KiB.

## Trial on a virtual machine

The test machine's kernel has no device mapper, so a model ran the recipe once under QEMU's emulation: Debian 12, Clevis 19, the shipped unit and one server.

| Step | Result |
|---|---|
| `format` and `attach` of both volumes | The service starts. `doctor` names a second server on the root disk as a problem, and not this one. |
| Boot with 2 Tang servers, and a third from the 120th second | It waits, then mounts both volumes and starts without a command. Swap is on dm-crypt. |
| Rotation, `rebind`, `erase-old`, boot with 4 Tang servers | The service starts. A copy of the data disk from before the rebind does not unlock. |
| A new data disk, with 4 Tang servers | `format` and `attach` work, and replace the lines of the old one. |

While that copy was attached to the same machine, the data volume stayed locked. Both have one UUID, and it unlocked once the copy was removed.
