# A listing had no name of a file that was renamed meanwhile

**Found by** a tester (a model).

**Symptom.** A complete listing of one page lacked a file that was renamed twice during the call.

**Cause.** The client took the majority for each name separately. If three voters answer with three names of one file, two agree on the absence of each.

**Fix.** A page of keys or versions is now the answer of one voter, of which others confirm every entry and every absence. Requiring two equal answers was rejected, because a busy bucket seldom gives them.

`cp -r`, `mv -r` and `rewrite -r` also skipped a key that was renamed after their listing. They now read the bucket's change log at their end, and visit such files under their new keys.
A tester then found that a successful visit hid the rename if the old key had a new version, or if a rewrite reached the version that the rename had kept. A visit now reports whether it covers a rename of its version.

A rename between two pages, to a key before the cursor, still hid the file. Each reader of several pages now follows the change log:

| Reader | Gets | Why |
|---|---|---|
| `ListAll`, `ListAllVersions`, `ls`, `check-md5` | The former key, in its position, if the log shows [a move or a possible copy](short-lived-files-look-renamed.md) | The new key would break the order, and a program that writes into its prefix would meet its own files |
| `get -r`, `sync` | A visit of the new key, as `cp -r` has | They need the contents |
| A mounted directory | The keys that were written meanwhile | It sorts the whole listing |

Another tester found three gaps in the recursive commands. A file that was renamed and then changed had another size, and was omitted: the tracker now keeps all sizes of a key. The second visit of a rotated key
replaced the only copy of its first version: that version then counts as missed. And a download took the second visit of a key for another key with the same file, and failed.

**Cost.** A listing asks more voters while one key changes several times within a round trip. The recursive commands send two more queries.
A listing of several pages reads its first page twice, and the change log beside each further one. It fails if that log has a gap, as after a restore.

**Remains.** No fix exists for S3, or for `List`. After `m` was listed, let `z` be renamed to `a`. The next page may have only keys after `m`, so not `a`. It must reflect every acknowledged delete, so it cannot have `z`.
Refusing the page would fail every long listing of a bucket in which programs write to a temporary name. Amazon omits the file too.

`ls --reduced` and `rm -r` do not follow the log. A copy to a key before the cursor, followed by an overwrite of its source, is no rename in the log: the source's key is listed with its new version.

**Tests.** `TestListingHasOneNameOfARenamedFile`, `TestTrackerVisitsFilesUnderTheirNewKeys`, `TestTreeCommandsReachARotatedFile`, `TestTrackerKeepsEveryFileThatIsRenamedAndChanged`, `TestOutputDirectoryAcceptsASecondDownloadOfAKey`, `TestListAllHasEveryFileThatIsRenamedBetweenPages`,
`TestTreeDownloadReachesAFileThatIsRenamedAfterItsListing`, `TestListingHasTheEntriesThatAreRenamedBetweenPages`
