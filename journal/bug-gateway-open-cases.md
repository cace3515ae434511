# What the gateway's fixes leave open

The gateway's developer (a model) found these by reading, while fixing the testers' finds. Each has a test that is expected to fail.

| Test | Cause | Why it is open |
|---|---|---|
| `TestKnownBugDateMissesWriteInSameSecond` | An HTTP date has whole seconds. | The catalog would have to mark a version that shares its second with the replaced one. Not attempted. |
| `TestKnownBugAccessLogLacksRunningRequest` | A request's one record holds its result. | A second record at the start would break the promise of one line per request. |
