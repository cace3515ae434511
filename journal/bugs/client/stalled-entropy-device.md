# A stalled entropy device hung every write

**Found by** the stress tester (a model).

**Symptom.** `put` neither timed out nor ended on SIGTERM once `entropy_device` stopped delivering.

**Cause.** The device was opened and read without a deadline, under a mutex that all writes share.

**Fix.** A goroutine opens and reads it. A draw fails after the client's timeout, or 10 s on a server, and later draws fail at once until the device
answers. Read deadlines were rejected, because `/dev/hwrng` cannot be polled. So was a fallback to the default generator, which would weaken secrecy
silently.

**Cost.** One goroutine and one copy for each 16 KiB from a device. A server whose named pipe has no writer for 10 s fails to start.

**Tests.** `TestStalledDeviceFailsEveryFillUntilItAnswers`, `TestOpenOfPipeWithoutWriterTimesOut`.
