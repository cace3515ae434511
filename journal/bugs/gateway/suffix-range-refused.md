# A request for the last bytes got 412 for a day

**Found by** the fifth client tester (a model).

**Symptom.** boto3 read a whole object, which was then overwritten. Long after the retention, each request for `bytes=-28` got 412.

**Cause.** The [fix for long pauses](range-after-long-pause.md) took every range to the end for a resumed download.

**Fix.** A suffix range does not continue a complete read, because a client resumes at an offset.

**Cost.** None. A range from an offset to the end is still refused until the program opens the key, because a repeated `curl -C -` sends exactly that.

**Test.** `TestRangesAfterListingOrCompleteReadAndLongPause`.
