# A mutation that ran was reported as refused

**Found by** the catalog tester and the history tester (models), by reading.

**How it showed.** A mutation took effect, and its caller got `ErrPermission` or `ErrOverloaded`, which promise that nothing has changed.

**Cause.** Once a client's own certificate had expired or was revoked, the transport gave every failure of a connection the code of a refusal, also for calls in flight.
A server replaced a reply of over 32 KiB, such as that of a large delete, with `ErrOverloaded` if it had no memory for it, although the handler had run.

**Fix.** Calls that fail because their established connection closes match `transport.ErrInterrupted`, and the catalog's client counts those as possibly executed,
whatever their code. A reply that does not fit gives `ErrUnavailable`, which clients of every release already count so.

**Cost.** A mutation that was in flight at the expiry reports an unknown outcome even if it did not run. No format changes.

**Tests.** `TestCertificateExpiryDuringAMutationIsAnUnknownOutcome`, `TestResponseThatDoesNotFitIsNoRefusal`.
