# Certificates, revocation and CA rotation

## Problem

600 servers and 9,000 labs authenticate each other under a CA whose key is offline. A server's share index and a lab's
grants must come from the CA, because the catalog may lie. Certificates, and the CA itself, must be replaceable under load.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Where the claims go | One URI subject alternative name, which `openssl x509 -text` shows | A private extension needs a registered OID. |
| How revocations travel | In the signed configuration, which every process already fetches and verifies | A CRL is a second file to distribute. OCSP needs an online signer. |
| What a revocation names | A subject and its highest revoked serial | A list of serials, the first draft, misses a lab's earlier certificates after a renewal unless the CA remembers them all. |
| How serials grow | `max(last + 1, microseconds since 1970)` | A plain counter repeats serials after `ca/` is restored from a backup, and a revocation would then miss some. |
| Rotation | Two CAs in the configuration, and the old one cross-certifies the new | With two roots alone, a lab that was offline at the start cannot verify any renewed server, so it cannot fetch the configuration that would let it. |
| Reloading | Compare the files when they are used, at most once a second | A watcher is a goroutine and a descriptor in each of 990 idle processes. |

Revoking all 9,000 labs grows the signed configuration of 600 servers from 11 kB to 226 kB.

## Handshake cost

A command-line `put` makes 75 handshakes. `BenchmarkHandshake` with `-cpu 1`, both ends and the loopback socket together,
CPU time per handshake in three alternating runs on a heavily loaded 32-core EPYC:

| Key exchange | ms |
|---|---|
| X25519 with ML-KEM-768, Go's default | 1.30, 0.93, 1.19 |
| X25519 | 0.80, 0.75, 0.74 |

The hybrid stays. Against a tap on a whole uplink only TLS and the segment key protect a file, and a genome is still
sensitive when recorded traffic can be decrypted. Verified chains are cached by certificate hash, which saves one signature
check on each side; the machine was too noisy to measure that by itself.

## What failed

The first run of `TestFleetChangesUnderLoad` failed 79 of 926 operations at the end of the CA rotation. The lab had
reloaded its new certificate, but its open connections still stood for the old one, and the servers' refusal reached the
caller as "permission denied", which is final. The same would have happened to every gateway a year after its start,
when the certificate of its oldest connection expired. The transport now treats the refusal of a certificate that it has since
replaced as retryable, and reconnects. Reloading a certificate is only half of a renewal.

A client with another cluster's credentials first retried until its timeout and exited with 4, because each server's
certificate counted as that server's fault. An unknown CA on every server is now exit code 5.
