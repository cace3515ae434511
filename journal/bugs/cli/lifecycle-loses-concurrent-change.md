# `bucket lifecycle` restored a rule that another command had removed

**Found by** a tester (a model), before any release had the command.

**Symptom.** Two concurrent commands both exited with 0. One restored the rule that the other had removed, and that rule then deleted files.

**Cause.** The command read all rules, changed one, and wrote all without a condition.

**Fix.** `UpdateExpiryRules` sends the rules that it has read, the catalog refuses the request if they differ, and the client repeats it in the loop that `UpdateTags` uses.
The other settings and the locks are single fields that the catalog changes itself. S3's PutBucketLifecycleConfiguration replaces all rules by definition.

**Test.** `TestConcurrentLifecycleChangeIsNotLost`.
