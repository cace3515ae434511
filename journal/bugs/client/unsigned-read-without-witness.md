# A read of share format 1 without a witness is delivered

**Found by** a model that compared the promises with the documented limits. A format 1 read from shares of rank exactly k has no witness. One lying server that knows
the segment key from a past reader can then forge it. The client delivers the bytes, and only counts the read. Damage, and liars without the key, still fail the GCM tag.

**Open: a refusal would break the promise of durability.**
1. A write is acknowledged with 14 shares in each group. The loss of a group plus 2 servers leaves 54 of them, which is k, and the file must survive that.
2. Any 54 independent shares are a codeword. Format 1 stores no signature or hash of the contents, and the key's holder can compute the tags. So the forged shares are
   exactly what an honest write of other bytes would have left, and a client that refuses them also refuses the honest ones.
3. Waiting does not help. Repair computes the new shares from the same 54, so they agree with a forgery too. A refusal would have to last for ever, and the file would be lost
   without any liar.

**What changed.** `coset doctor` scans the placement indexes, and prints a note for each bucket with segments of format 1. `coset rewrite` signs them, and refuses a read that
is not fully verified. It is a note and not a problem, so that `doctor` keeps its exit code during an upgrade.

**Cost.** `doctor` reads every index, for at most `--timeout`, and says so if it did not finish. `--json` lists no notes and makes no scan.

**Tests.** `TestUnsignedFileSurvivesPromisedLossWithoutWitness` shows step 1, `TestKnownBugUnsignedReadWithoutWitnessAcceptsForgery` the forgery, and
`TestDoctorNamesBucketsWithUnsignedSegments` the note.
