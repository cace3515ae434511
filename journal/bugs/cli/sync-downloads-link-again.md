# Every `sync` downloaded a linked file again

**Found by** a tester of the clients (a model).

**Symptom.** A local link and its target had keys with equal contents, and each run downloaded one of them.

**Cause.** The keys had different modification times, and one file can have only one.

**Fix.** The time does not count for a key whose path leads to another key's file. The contents are compared.

**Cost.** One lookup and one local read for each such link and run.

**Test.** `TestLinkToAnEqualKeyIsNotDownloadedAgain`
