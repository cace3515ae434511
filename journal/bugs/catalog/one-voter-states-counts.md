# One follower could state usage and bucket counts

**Found by** a reviewer of the documents (a model), as [C-9](../../reviews/exceptions-and-contradictions.md#contradictions).

**Symptom.** A client returned the counts of a mock follower. No real server lies, so only the test shows it.

**Cause.** Counts change with every write, so the client did not ask two voters to agree on them.

**Fix.** It takes an answer that two voters give, or else the median of each count among three answers with equal settings. That lies between two honest answers. Waiting for equal answers was rejected, because writes could prevent them.

**Cost.** `admin usage` asks two voters. While a bucket is written to, its description can take a second round trip.

**Test.** `TestOneLyingFollowerCannotStateUsageOrBucketCounts`, `TestChangingCountsLieBetweenTwoHonestAnswers`
