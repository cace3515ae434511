# The labs' dials keep an overloaded machine down

**Found by** [the run at full size](../../decisions/full-size.md).

**Symptom.** Groups whose machine had once been too slow stayed unreachable for minutes, and returned when the load stopped. Two of them received 47,000 and 133,000 packets/s, where a healthy one gets 7,000.
With a zone down, each lab had 60 dials open.

**Cause.** A client dialed each failed server again whenever it looked at it, and sent it shares, even if the map listed it as down. A put without a perfect placement looks at all 990 servers.

**Fix.** A client leaves a server alone while both its own dial has failed and the map lists it as down. A read that needs its share still asks it. At full size no group stayed down in the 5 minutes between the fix
and the next loss of a zone. The packets were not counted again.

**Cost.** A server that has returned misses the writes of the second or two until the map lists it, which repair rebuilds.

**What remains.** Reads that lack rank keep dialing the servers that they need.

**Test.** `TestClientDialsAFailedServerAgainOnlyOnceTheMapListsIt`.
