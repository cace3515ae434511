# A destination's `io.EOF` ended a read without an error

**Found by** a tester of the library (a model).

**Symptom.** After a destination's `Write` had returned `io.EOF`, as a closed SSH channel does, `io.ReadAll` of the same `Reader` returned no bytes and no error.

**Cause.** A `Reader` repeats its first error, and `Read` did so with the destination's too. Likewise, `WriteToAt` ignored the count of a short `WriteAt` without an error.

**Fix.** No failure that `Read` returns matches `io.EOF`, whether it comes from a destination or a connection. `WriteTo` and `WriteToAt` still return the destination's own
error, which callers compare. A short `WriteAt` gives `io.ErrShortWrite`. `Put` already takes only a plain `io.EOF` for the end of its input.

**Cost.** None.

**Test.** `TestFailedDestinationIsNotTheEndOfTheRange`
