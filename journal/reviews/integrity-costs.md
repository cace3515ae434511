# The cost of the defences against lying servers

Write tokens, signed rows, witnesses and the codeword check had four bounds against the first release, 0d2f5db. This entry collects the alternating runs of
other entries. None was repeated on the third release's final code.

| Bound | Measured | Verdict |
|---|---|---|
| 10% of read throughput | [Files of 50 MB](benchmarks.md): 0.95 with 8 clients, and 0.93 with one, whose pairs were 0.69, 0.85 and 0.96. Files of 64 KB: 0.94. Files of 4 KB: 0.89 | Met by the medians for large files, but not settled for one client. Missed at 4 KB |
| No further round trip | The lookup and one fetch in both formats (`TestVerificationCostsNoRoundTripAndFewBytes`) | Met |
| 3% more bytes on a lab's link | [Reads](../decisions/signed-rows.md#cost): 0.1% at 8 MiB; 4.1% at 100 B in format 1; 6% for a first range of 4 KB. [Writes](../decisions/write-tokens.md): 0.8% at 8 MiB, 8.5% at 64 KB, 47% at 4 KB | Met for large files. Missed for writes below about 230 KB, and for those two reads |
| 10% of a rebuild's CPU time | [The check alone](../decisions/codeword-check.md#cost): 5% with jobs of 2 MiB, and 12% with jobs of 1 MiB before two optimizations. [The whole version](../decisions/rebuild-cpu.md#on-an-idle-machine), with its faster generator: 6% | Met for the whole version. The check alone was not measured again at 1 MiB |
