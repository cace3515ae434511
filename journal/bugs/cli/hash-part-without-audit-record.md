# `HashPart` read contents without an audit record

**Found by** the library tester (a model).

**Symptom.** A lab read another's unfinished upload, and a version that it had opened with `MetadataOnly`, without a `read` record.

**Cause.** A listing of parts returns segment IDs, but was not recorded.

**Fix.** The catalog records such a listing if it has a part of another lab. `HashPart` refuses a version with `MetadataOnly`.

**Cost.** A lab's own parts stay unrecorded, because its gateway reads each of them back.

**Test.** `TestHashPartOfOtherLabNeedsReadRecord`.
