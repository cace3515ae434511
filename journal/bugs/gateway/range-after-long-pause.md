# A range joined two versions after a long pause

**Found by** the gateway's developer (a model).

**Symptom.** A download that resumed over 5 minutes after an overwrite got the rest of the new version.

**Cause.** The guard forgot an unfinished read, and a listed size, after the retention.

**Fix.** It keeps both for a day, or until the program opens [another version](reopened-file-joins-versions.md). A program that sends only ranges, such as a genome browser, never opens it. It is refused only a range that starts where it had stopped, until it requests the first byte.
A response that was sent in full may have stayed in a proxy, so a range from its middle to the end is refused too. curl, wget and aria2 count as one program for that.

**Cost.** A program that left a read unfinished can get 412 for a day, unless it sends a HEAD. The table's size is unchanged.

**Test.** `TestRangeAfterLongPauseIsRefused`.

**Still open.** In both cases a gateway has not seen the start of the read, and gateways share no state but the catalog's.

- `TestKnownBugLongPauseAndOtherGatewayJoinVersions`. Reader A resumes at offset n, and a new reader B starts there. The gateway receives one equal request from each. To refuse A, it must refuse every first range
  of a key that was ever overwritten, and a genome browser could never read that key.
- `TestKnownBugOtherProcessOpensVersionForRange`. In one run, B sends a HEAD and A then resumes. In another, B sends the HEAD and then that range on a second pooled connection, as the AWS CLI does in every download.
  HTTP names no process, so the requests are equal, and the second run must succeed. The kernel cannot help: `curl -I` followed by `curl -r` is one reader in two processes.

Recording each unfinished read in the catalog would move these cases to those of one gateway, at the price of a commit per range. That was not built.

**Closed.** [Tokens](../../decisions/pinned-ranges.md) replaced the tracking of downloads, and its tests.
