# A recipient was refused a renamed file after its undelete

**Found by** reading.

**Symptom.** A file was renamed into a prefix and deleted. After `grant create` and an undelete, the recipient listed it, but no server gave it a share.

**Cause.** The segments of a renamed file need a name statement for the new key. `grant create` signed those only for current versions, and an undelete signs none.

**Fix.** From format 6 on, `grant create` also signs them for kept versions. Signing at the undelete was rejected: its caller may lack the read grant, and a promotion would stay uncovered.

**Cost.** `grant create` scans the prefix's history, and reads one row of each segment there that has no statement. It fails, and names the version, if one of those is unreadable, unless [a restore has lost it](lost-kept-version-refuses-grant.md).

**What remains.** A statement ends with its signer's read grant. The recipient is then refused until `grant create` is repeated (`TestKnownBugRecipientIsRefusedARenamedFile`).
The servers cannot tell the earlier statements of a revoked key from those that its thief signs later.

**Test.** `TestRecipientReadsARenamedFileThatWasKeptAtItsGrant`.
