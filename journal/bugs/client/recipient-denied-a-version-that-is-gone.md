# A recipient was denied a version that had gone since its lookup

**Found by** two runs of the checked histories, in which a read failed with a denial while its grant was in force.

**Cause.** A grant covers a segment only while its version is current or was so a moment ago. After a purge, the servers deny it as they deny any other segment, and the client passed that on as final.
A move to a key that is then overwritten should have the same effect, by reading. We reproduced only the purge, and the runs' logs do not show which it was.

**Fix.** After a denial under a grant, the reader looks its key up again. If that has no version or another one, the error is `ErrVersionExpired`, as for the bucket's owner.

**Test.** `TestRecipientOfAGrantInForceIsNotDeniedAVersionThatIsGone`.
