# An append on a mount dropped metadata, reverted tags and copied a withdrawn version

**Found by** a tester (a model).

**Symptom.** Those three, and a `coset rewrite` made an open append fail. By reading: the former names were lost, and a stale descriptor could overwrite another client's change through `/proc`.

**Cause.** The mount built the append from `Get` and `Put`, with the version ID as its only condition.

**Fix.** `Client.PutFile` keeps the metadata, takes the tags at the commit, follows a rewrite and names its source. In format 6 the catalog checks the tags and the withdrawal in the same step.

**Cost.** One more lookup for each append.

**What remains.** Before the upgrade ends, a change of tags between that lookup and the commit is lost, and so are the former names.

**Tests.** `TestMount/append_changes_nothing_else`, `append_refuses_a_withdrawn_version`, `stale_descriptor_changes_no_key`, and `TestAppendNeedsTheTagsOfAVersionThatIsNotWithdrawn`.
