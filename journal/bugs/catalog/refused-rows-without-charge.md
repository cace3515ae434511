# Refused parts and running streams occupied the disks without a charge

**Found by** a tester (a model).

**Symptom.** A lab with a quota of 1 MB occupied 218 MB. It stored a small part, sent a large one that the quota refused, and completed the upload without it. Streams counted for neither the quota nor the limit on uploads.

**Cause.** The servers sync rows before the catalog sees them, and nothing shortens a share. A refusal erased them only if it was the extent's first. Streams were checked only at their commit.

**Fix.** From format 6 on, each extension returns the remaining quota, and the writer starts a new extent for a piece that exceeds it, so that the refusal erases it. Rows that are refused in a registered extent
all the same are committed and charged. A lab's streams have [a limit of their own](stream-charges-refuse-valid-puts.md), and a refusal ends a stream.

**Cost.** Near its quota, a lab writes more extents. A lab can exceed its quota by one sync of each open upload, and is then charged for it.

**Remains.** Rows that a writer syncs and never offers to the catalog stay uncharged until their extent dies: up to 87 MB after a crash, and any amount from a modified client. Only servers that cut a closed share to its committed length would end that.

**Tests.** `TestPartThatTheQuotaRefusesIsErased`, `TestRefusedRowsOfARegisteredExtentAreCharged`, `TestStreamsAreLimitedToTwiceTheQuota`, `TestStreamsCountForTheLimitOnUploads`
