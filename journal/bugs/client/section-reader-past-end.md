# `Put` failed for a section that ends past its file

**Found by** the gateway tester (a model).

**How it showed.** `Put` of `io.NewSectionReader(file, offset, partSize)` for a short last part failed with "it became shorter than its initial 8388608 bytes".

**Cause.** The parallel read took a section's limit for its length.

**Fix.** If the section's last byte cannot be read at the start, it is read in sequence to its end. An input that shrinks later still fails.

**Cost.** One read of a byte for each section, and no parallel reads for such a section.

**Tests.** `TestSectionPastTheEndOfItsFileIsStored`. `testChangingFile` used a section that was short from the start, and so asserted this bug. Its input now shrinks after the first read,
with the same assertions.
