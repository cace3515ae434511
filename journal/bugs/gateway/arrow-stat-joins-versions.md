# A listing let an open Arrow file join two versions

**Found by** the second client tester (a model).

**How it showed.** pyarrow read half of a file. After an overwrite it listed the directory, and then got the other half from the new version.

**Cause.** Any HEAD or listing on the reader's connection ended its read.

**Fix.** The read ends only if the next range starts again, at a header or footer that it has already got.
Rejected: one 412 after every partial read. Arrow never reads every byte of a Parquet file, so that would refuse plain use.

**Cost.** A new read that starts elsewhere gets 412.

**Test.** `TestGateway/arrow-reopening`.
