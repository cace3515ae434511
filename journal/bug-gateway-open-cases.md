# What the gateway's fixes leave open

The gateway's developer (a model) found these by reading, while fixing the testers' finds. Each has a test that is expected to fail.

| Test | Cause | Why it is open |
|---|---|---|
| `TestKnownBugRangeAfterLongPauseJoinsVersions` | The guard forgets an overwrite after the retention. | A paused reader and a new one send the same request. Only a permanent refusal of ranges of any overwritten key is always right, and htslib could then never read that key. |
| `TestKnownBugOtherProcessOpensVersionForRange` | HTTP does not identify a process, so another's HEAD counts as evidence. | The gateway sees exactly the requests of a new download, which must work. The same holds on one gateway after the reader has lost its connections, and for two Arrow processes of which one overwrites. A stricter rule for Arrow refused 25 of 25 plain rewrites of a data set. |
| `TestKnownBugDateMissesWriteInSameSecond` | An HTTP date has whole seconds. | The catalog would have to mark a version that shares its second with the replaced one. Not attempted. |
| `TestKnownBugAccessLogLacksRunningRequest` | A request's one record holds its result. | A second record at the start would break the promise of one line per request. |
