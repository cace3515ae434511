# Records of large grants blocked the audit log

**Found by** the stress tester (a model).

**How it showed.** After the certificates of 400 labs with 256 buckets each were published, `admin audit-log` failed with "exceeds the limits" and printed nothing.

**Cause.** A page ended only after 4,096 records, and these took more than the 8 MiB of a reply.

**Fix.** A page also ends at 2 MiB of keys and details. That makes existing logs readable too, which shorter records would not.

**Cost.** More pages for such records. Nothing stored changes.

**Test.** `TestPageOfLargeAuditRecordsFitsIntoAReply`.
