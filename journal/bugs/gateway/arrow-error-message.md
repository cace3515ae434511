# Arrow lost the message of a refused range

**Found by** CI, where `TestInterop/healthy/overwrite` failed once.

**Symptom.** An open Arrow file got the 412 that the test expects after an overwrite, but with an empty message: `AWS Error UNKNOWN (HTTP status 412) during GetObject operation:`.

**Cause.** Arrow has the AWS SDK write the response to a range into the read's uninitialized destination. After an error status, the SDK parses that whole buffer as XML, up to the first NUL byte.
If the heap has left other bytes after the document, the parse fails, and the error has neither code nor message.

The first guess was that the busy machine had made the range rule or the process lookup refuse a valid read. But the refusal was right, and 300 readers on a busy machine all got the message.
With `MALLOC_PERTURB_`, or after freeing buffers of random bytes, 30 of 30 printed the line from CI. What had left such bytes in CI's process is unknown.

**Fix.** An error for a range of the AWS SDK for C++ ends with a NUL byte. Padding with white space would have had to fill the whole range.

**Cost.** That body is not well-formed XML. A range that is shorter than the error, about 400 bytes, still fails without the message.

**Test.** The last block of `test/interop/testdata/overwrite.sh`.
