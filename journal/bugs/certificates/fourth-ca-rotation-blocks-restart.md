# No server could restart after the fourth CA rotation

**Found by** the fleet tester (a model). After four rotations by the runbook, 0 of 75 servers started.

**Cause.** Certificates and configurations carried only the 3 newest cross-certificates. A server's installed `certificate.pem` and `cluster.signed` are
never replaced, so the first CA dropped out of the chain. The same locked out a server with a new disk and a lab with read-only files.

**Fix.** The CA keeps every cross-certificate, and recovers those that an earlier release dropped from the retired CAs' certificate files. The
configuration carries them in a field that earlier releases ignore. A client names its newest CA in the TLS server name, and the server presents the chain back to it;
earlier releases name none, and get the short chain that they require. An outdated certificate also loads under a configuration that may lack its issuer.
Rejected: storing renewals beside the key, which the systemd unit makes read-only.

**Cost.** About 360 bytes of the configuration per rotation. The name of a CA is visible in the TLS hello. TLS limits a chain to 256 KiB, so a process
can miss about 700 rotations, and the CA's file of 1 MiB holds about 2,000. Both figures are calculated; the test makes 120.

**Tests.** `TestFirstFilesWorkAfterManyRotations`, `TestClientCatchesUpOverManyRotations`, `TestIssuerCompletesChainThatEarlierReleaseTruncated`.

## Renewals without a catalog

The core tester (a model) then found that after one rotation a cold start with empty disks refused: it needs those servers, and only a serving
catalog gave them their renewals. A voter that cannot serve now answers for a server's valid certificate from its local state. The first test above covers it.

## Other lists that grow

| List | Grows with | Limit | At the limit |
|---|---|---|---|
| Revocations | Each revoked name, once | 4 MiB, or 131,072 names | The CA wrote a configuration that it could not read again. It now refuses (`TestAuthoritySignsNoUnreadableConfig`). |
| Lineage chain | Each turnover of all voters | 1,024 links | `cluster set-lineage` empties it |
| Recovery count | Each recovery and restore | 8,388,607 | The recovery is refused |
| Protected and released epochs | Each restore | 131,072 | Not guarded |
| Retired disks | Each replaced disk | A reply of 8 MiB, tens of thousands of disks | The listing fails |
| Published certificates, `ca/issued` | Each name; a renewal replaces the entry | None: the listing has pages | |
