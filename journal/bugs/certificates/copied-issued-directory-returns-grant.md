# A copy of an outdated CA's issued/ returned a withdrawn grant

**Found by** the tester of the operator's tools (a model).

**Symptom.** After the steps of [the earlier bug](outdated-ca-returns-withdrawn-grant.md), only `ca/issued/` went to the administrator's machine, as the manual says.
`publish-certificates` succeeded, and the lab read the bucket again.

**Cause.** The check was skipped if no `cluster.signed` was beside the directory, or if that had another name. It also trusted a `cluster.signed` from another copy of the CA.

**Fix.** The CA copies its configuration to `issued/issuer.signed`, and the check reads that. Without it, only the `issued/` inside a CA directory is accepted, with that CA's `cluster.signed`.

**Cost.** A copy of an earlier release's `issued/` is refused until `coset cluster renew` has written the file. So is any other directory of certificates.

**Not covered.** The files that the outdated CA writes to `clients/` after its own withdrawal are valid if the operator delivers them to the lab, until `update-ca` revokes that lab.

**Test.** `TestCopiedIssuedDirectoryIsCheckedForWithdrawals`.

**Closed.** A certificate now [lists the withdrawals that its issuer knew](outdated-withdrawal-certifies-withdrawn-grant.md).
