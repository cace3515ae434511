# bcftools exits with 0 after a failed transfer

**Found by** the gateway's developer (a model).

**How it shows.** bcftools 1.16 omits records after a failed read, or stores nothing after a failed upload, and exits with 0.

**Cause.** In the source of release 1.16:

| Transfer | Code | Fixed in the source of |
|---|---|---|
| Read | `_reader_fill_buffer` in htslib's `synced_bcf_reader.c` takes every negative result of `hts_getline` and `tbx_itr_next` for the end of the file | htslib 1.17 |
| Upload | bcftools' `vcfview.c` discards the result of `hts_close`, which sends the last part and the completion | bcftools 1.18 |

**Why no reply avoids it.** A failure reaches the program only through those results. A scripted server tried 14 replies for each: 9 statuses, a FIN, a reset, text that is not HTTP, a short body and a damaged one.
bcftools exited with 0 after all 28. With the same server, uploads by `samtools view` and `sort` exited with 0 after every status and with 1 after a reset, which is what the gateway sends them. tabix exited with 1 after
every failed read but a 416.

| Rejected | Why |
|---|---|
| Send a valid BGZF block with a malformed record | A read would return bytes that were never stored |
| Never answer, and retry without a limit | samtools has the same User-Agent, and would hang where it now fails. A killed gateway or a broken link would still give exit code 0. |

**Test.** `TestKnownBugBcftoolsIgnoresFailedTransfer` in `test/interop`.
