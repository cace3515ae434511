# The access log lacked the requests of a killed gateway

**Found by** the gateway's developer (a model).

**Symptom.** A download that ran during a SIGKILL had delivered bytes, but left no record.

**Cause.** A request's only record holds its result, and was written at its end.

**Fix.** An authorized request first saves a provisional record in a file of its own, which the next start appends to the log. A second JSON line at the start was rejected, because programs count one per request. Standard error has no directory, and gets a text line.

**Cost.** One file is created and removed per request, without a sync, like the log itself. A kill between a record and that removal leaves two records with one `request_id`, as does the start of a second gateway with the same log.

**Test.** `TestGateway/running-request-log`.
