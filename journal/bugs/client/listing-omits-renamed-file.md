# A listing had no name of a file that was renamed meanwhile

**Found by** a tester (a model).

**Symptom.** A complete listing of one page lacked a file that was renamed twice during the call.

**Cause.** The client took the majority for each name separately. If three voters answer with three names of one file, two agree on the absence of each.

**Fix.** A page of keys or versions is now the answer of one voter, of which others confirm every entry and every absence. Requiring two equal answers was rejected, because a busy bucket seldom gives them.

`cp -r`, `mv -r` and `rewrite -r` also skipped a key that was renamed after their listing. They now read the bucket's change log at their end, and visit such files under their new keys.
A tester then found that a successful visit hid the rename if the old key had a new version, or if a rewrite reached the version that the rename had kept. A visit now reports whether it covers a rename of its version.

**Cost.** A listing asks more voters while one key changes several times within a round trip. The three commands send two more queries.

**Remains.** Each page is one state, but a listing of several pages is not: a rename to a key before the cursor hides the file from `ls`, `get -r` and S3 clients, as at Amazon.

**Tests.** `TestListingHasOneNameOfARenamedFile`, `TestTrackerVisitsFilesUnderTheirNewKeys`, `TestTreeCommandsReachARotatedFile`
