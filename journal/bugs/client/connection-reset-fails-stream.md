# One reset of a client's connections failed a long stream

**Found by** the gateway tester (a model).

**How it showed.** A relay reset all connections once during a `Put` of a stream that was too long to replay. It failed at once with "the input stream cannot be read again".

**Cause.** A write sent a message again only after a timeout or a missing route. After a reset it dropped the server, and so all of them.

**Fix.** It also sends again after an established connection has closed. A refused dial still drops the server, unless the segment is partly stored and no connection to any
of its servers was left within the last 3 s, as while a relay restarts.

**Cost.** A killed server is dropped one backoff and one dial later. A write whose servers all stop fails at its timeout, no longer at once.

**Test.** `TestStreamSurvivesTheRestartOfARelay`.
