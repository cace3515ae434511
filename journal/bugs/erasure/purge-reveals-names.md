# A recursive purge gave key names to a lab without the read grant

**Found by** a tester (a model), who saw it once.

**Symptom.** `rm -r --purge --json` printed every name under the prefix for a lab with only `write`.

**Cause.** The list of segments to confirm has their keys, and needed only the write grant.

**Fix.** The servers require the read grant for the purge of a prefix and for its list. Hiding the names was rejected, because they are the cursor and
the subject of the confirmation.

**Cost.** Such a lab purges by exact key or by list, as it already had to for a plain `rm`.

**Tests.** `TestPurgeRevealsNoNameWithoutTheReadGrant`.
