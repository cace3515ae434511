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

## The keys file

| After an edit with an error | Result |
|---|---|
| Keep the previous pairs, as before | A pair that was removed since the last request stays valid. |
| The same, and poll every second | It stays valid if the removal and the error are one edit. |
| Refuse every pair | A typing error stops the lab's sequencers. |
| **Decode each entry alone, and accept the valid ones** | The error voids its own entry, as a line of `authorized_keys` does. |

The shared reloader also let concurrent requests pass with old contents while one of them read the file. The keyring now holds its lock for that.
