# A copy in parts onto its own key reverted a change of tags

**Found by** reading.

**Symptom.** A client read `consent=GRU` and started a copy in parts of the key onto itself. Another set `consent=none` and got 200. After the completion the key had `consent=GRU` again.

**Cause.** The completion required the copied version to be current, but a change of tags keeps the version. The client passes the tags to `CreateMultipartUpload`, so the gateway does not know which ones it has read.

**Fix.** An upload stores its position. The catalog refuses a completion that replaces the version from which it has copied, if that one's tags have changed since. The gateway answers 409.

**Cost.** Such a copy is also refused if its client meant to replace the tags. It succeeds when it is started again.

**What remains.** A change between the client's `GetObjectTagging` and its `CreateMultipartUpload` is reverted. The server sees the same requests as from a client that sets the old tags on purpose, so no rule can tell them apart.
Likewise, an S3 move is a copy and a delete, and a change of the source's tags between them goes with the source. Refusing every copy of a file that is retagged meanwhile would fail copies that lose nothing.

**Test.** `TestCopyInPartsOntoItselfKeepsAChangeOfTags`.
