# `mc find --metadata` found nothing, and exited with 0

**Symptom.** A search for a patient's files by metadata had no results, so a withdrawal could miss files.

**Cause.** mc adds MinIO's parameter `metadata=true` to its listing, and filters the entries itself. Like S3, the gateway ignores unknown parameters with a value, so every object appeared to have no metadata.

**Fix.** Such a listing reads each entry's sealed metadata, 16 at a time and in pages of at most 100. It needs the key pair's `read` action. A metadata name that is no XML name fails the listing and names the key.

| Rejected | Why |
|---|---|
| 501 for the parameter | It is sound, but leaves labs without a search, and mc's other commands may send it too |
| Omit the names that XML cannot hold | The same wrong answer, for fewer files |

**Cost.** One lookup, one audit record and one small read per object. With the real mc, a search of 232 objects on a saturated machine took 0.7 s, and found both matches.

**Test.** `TestGateway/listed-metadata`
