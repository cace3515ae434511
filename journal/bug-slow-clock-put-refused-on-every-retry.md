# With a slow clock, every retry of a PUT got 503

**Found by** the tester of the clients (a model). It is a regression of [the check for late requests](bug-retransmitted-s3-request.md).

**Symptom.** An AWS CLI whose clock was 60 s behind shared its address and access key with one whose clock was right. All 3 attempts of its second upload of a key got 503.

**Cause.** A retry passes on the connection of the refusal. The gateway refused a PUT before it had read the body, which closed that connection.

**Fix.** It reads and discards the body first. Accepting the retry on any connection was rejected: two abandoned attempts that a proxy delays equally look the same, and the second would replace a newer write.

**Cost.** The refused body is transferred twice. A client or proxy that reuses no connection is refused until the slow clock has reached the time of the key's last change.

**Test.** `TestRefusedPutKeepsConnectionForItsRetry`.
