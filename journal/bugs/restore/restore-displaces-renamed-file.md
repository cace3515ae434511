# A restore lost a renamed file whose old name had a logged version

**Found by** a tester (a model), in two forms. The models of all features and of renames then found the forms with locks, undeletes and promotions.

**Symptom.** After a backup, `current` was renamed to `previous`, and a copy from another bucket or a locked version took its key. After the restore `previous` did not exist.
With versioning the file was a kept version, which expired. Without, it was lost if a second copy had been deleted.

**Cause.** Only one user of the displaced file was logged, and only for an encoded copy in a bucket without versioning.
The first fix scanned the key's former files at three call sites. It ended after 64 files, missed the promotion by a delete with a version ID, and missed a user that was not current at that time.

**Fix.** Each reference adds its file to an index under its key. Every entry of the lock log consumes the key's part of that index, in tasks if it is long, and marks those files as displaced.
Every version of a displaced file is logged while it is current. So is the successor of a logged copy by a promotion, and a kept version that becomes current again, or is copied, if its file was ever encoded again (seeds 162, 1216 and 1334).
A task indexes the references of format 5 after the upgrade.

An earlier form lost a file when a logged user was destroyed beside an unlogged kept one (seed 2228). The restore keeps such a user as a kept version, without tags that are newer than the backup (seed 1950).

**Cost.** One more record for each key of a file with copies, and one seek for each entry of the lock log. The lock of one copy now logs the others too.

**What remains.** The keepers get the entries within a second of their command. Above 1,250 references, a catalog that is lost during the following ticks has logged only some of the files.

**Tests.** `restore_renames_test.go`. Of 1,500 seeds of `TestRestoreKeepsFilesCurrentAcrossRandomRenames`, 13 failed with the first fix.
