# The largest timeout failed reads on a healthy cluster

**Found by** the tester of the clients (a model).

**Symptom.** With `Options{Timeout: math.MaxInt64}` or `--timeout 2562047h`, a read could fail at once with "no progress for 2562047h".

**Cause.** The sum of a monotonic time and the timeout overflowed.

**Fix.** `Open` reduces a longer timeout to 10 years.

**Test.** `TestLargestTimeoutDoesNotOverflow`.
