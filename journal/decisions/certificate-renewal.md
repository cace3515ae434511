# Certificates without delivery

## Problem

A renewal meant copying a file to each of 9,000 labs. Withdrawing one grant revoked the lab's certificate, and so locked it out of its own
bucket until the file arrived. The operator could not see who had installed theirs.

## Options

| Option | Verdict |
|---|---|
| An online intermediate CA that signs on request | Refused: a key that can issue certificates would be on a server |
| Every server holds all certificates (10 MB) | Needs its own anti-entropy, and cannot record who has installed one |
| The catalog holds each subject's newest certificate | Chosen. It is replicated already, and certificates are public |

A counter in the map grows with each publication, so a running process asks once and an idle one never.

## A process that cannot connect

An expired, retired or superseded certificate fails the handshake, so it cannot ask the catalog. Accepting such certificates for one RPC would have
put an exception into every authorization check. Instead a second ALPN protocol skips verification and has no RPCs at all: the server answers
with a valid later certificate for the key that the handshake proved, or with nothing. A revoked lab's key has no such certificate. Each server
limits these requests to 50 a second, because they cause a catalog query before authentication.

The transport asks whenever it meets a refusal, at most once a second, and makes the refusal retryable if the certificate changed. That one
rule covers expiry, rotation, withdrawn grants and added grants.

## A restored CA

A copy of `ca/` could undo a revocation in two ways. It could sign a configuration with a higher serial, which every process now compares with its
own. Or it could renew the revoked lab's certificate, whose serial follows the clock and so exceeded the revoked one. No configuration is involved in
that, so each certificate now names the revocation that its issuer knew.

## A revoked client and unreachable voters

A call ended with "permission denied" only after as many servers as a quorum had rejected its certificate, and it asked only the voters that it knew.
A revoked client learns of no new voter, so once half of those were down it got exit code 4 for ever. The background fetch of the map asks other servers
too: each round now adds one for each rejection so far, and its refusal ends the call. Both apply only until a server has replied. Otherwise a zone with wrong
clocks, whose servers reject every certificate, could deny a valid client during an election.

While the catalog has no quorum, the exit code can still be 4. No server can then tell whether a renewal replaces the certificate, so a retry may succeed.
