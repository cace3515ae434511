# The operate grant, and gateway keys that fail closed

## Problem

Every runbook needed `*:admin`, so whoever was on call could read every genome. In the gateway, four readings of the keys file
each granted more than its author meant.

## The grant

| Question | Choice | Rejected |
|---|---|---|
| Default for a new cluster-wide action | It needs an administrator until it is listed. One test enumerates the mutations by reflection, and one calls every method number. | A deny list: the next endpoint would be open to operators by accident. |
| File names | Visible. A backup holds them anyway, so hiding the audit log or `list-unreadable` would only pretend. | Backups encrypted to the administrator: a second key whose loss loses the catalog. |
| Recovery, restore, release of lost shares | Administrator only. Each can make live shares unknown, and so erase them. | |
| Published certificates | The leader now verifies them. It had trusted the caller's serial, so one record with the serial 2^63 would have blocked a subject's renewals for ever. | |

A change of grants is audited when its certificate is published, as the difference to the lab's published one. Enrolment publishes
nothing, so the first change usually has no predecessor in the catalog; the certificate therefore carries the previous grants as a claim.

## Why a recovery needs an administrator

A recovery is a signed link that names the catalog's new voters, and every process follows it. The command decides whether the survivors hold
every commit; the servers check only the signature. So its signer can delete files.

| Option for `operate` | Result |
|---|---|
| Sign recoveries | A modified client names one outdated voter and calls the recovery lossless. Later files are forgotten, and their shares erased after the quarantine. With one server that it controls as the only voter, it declares any share dead. |
| Sign only without `--confirm` | The same, because that check runs on the signer's machine. |
| The survivors sign a lossless recovery, on the operator's request | Safe only if each verifies the others' signed log positions: a third kind of link, and a second recovery protocol. It would not cover the loss of a quorum's disks, an ambiguous cold start or a restore. Not built. |

The step that loses nothing, starting the voters with their disks, needs no grant.

## The keys file

| After an edit with an error | Result |
|---|---|
| Keep the previous pairs, as before | A pair that was removed since the last request stays valid. |
| The same, and poll every second | It stays valid if the removal and the error are one edit. |
| Refuse every pair | A typing error stops the lab's sequencers. |
| **Decode each entry alone, and accept the valid ones** | The error voids its own entry, as a line of `authorized_keys` does. |

The shared reloader also let concurrent requests pass with old contents while one of them read the file. The keyring now holds its lock for that.
