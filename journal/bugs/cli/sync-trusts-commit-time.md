# `sync` called changed files unchanged

**Found by** the command-line tester (a model).

**Symptom.** It missed a local change after an object of rclone was undeleted or moved, and without extended attributes it missed a replaced object
after a `chmod`.

**Cause.** Both directions took the order of the file's change time and the object's commit time as proof of equal contents.

**Fix.** Only a record of this very file counts: the sealed inode and change time, or the extended attribute. Neither counts while the file has a
writer, or where the change time is not dependable. Everything else is compared. A run ends only after the 10 ms of slack in its records. An MD5 is
not taken as proof, because collisions can be made.

**Cost.** Without extended attributes, every download run reads the local files. An object without a SHA-256, such as rclone's, is downloaded by every
upload run, or once if it is over 64 MiB and the file takes the attribute.

**Tests.** `TestSyncComparesObjectWithoutChangeStamp`, `TestSyncComparesFileWithoutExtendedAttributes`.
