# An Arrow dataset joined two versions after a pause

**Found by** the fifth client tester (a model).

**Symptom.** pyarrow scanned one column of a directory, and paused beyond the retention after an overwrite. It got 1,000 rows of one version and 39,000 of the next.

**Cause.** A read that started with a listing counted as one of a program that [never opens a key](range-after-long-pause.md). Only a range at the start of a gap continued it, and a selection of columns skips bytes.

**Fix.** While Arrow's last listing of the key names another version, every range continues its unfinished read.

**Cost.** That program gets 412 for up to a day, until it lists or opens the key again. The protection ends once the gateway has listed 32,768 other keys.

**Test.** `TestRangesAfterListingOrCompleteReadAndLongPause`.
