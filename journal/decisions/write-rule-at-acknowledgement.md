# The write rule at the acknowledgement

**Problem.** A version's extents, parts and shared sources satisfied the write rule when they were registered, which can be days before its commit. Testers lost acknowledged files so.

| Option | Why not |
|---|---|
| Store each segment's acknowledgements, and subtract the servers that the map has lost since | Repair is no command, so the catalog would never learn that a share is back. It misses a group that died in the last 4 s, and dropped shares. Segments of 0.5.0 have no such record. |
| Trust a time since which no server of the placement has changed | It has the same blind spots, and needs a probe as its fallback anyway. |
| Let the client probe | Clients of 0.5.0 would keep the bug, and servers refuse the probes of labs. |
| Refuse every acknowledgement of a server that the map lists as down | A lying coordinator could then block all writes of the full dimension. |

**Choice.** The leader probes, as it does for a move, and ends the probe as soon as the rule holds. A put of one segment needs none while the map and the leader's connections agree with its acknowledgements.
The state machine gets only the verdict, so its refusal is stored and final. Before format 6 the leader defers the request instead.

A server that is listed as up and does not answer decides nothing, so overload never makes a client write a file again. The leader checks again after the commit, which may have waited for new voters.

**What failed.** A provisional refusal for a completion ended as an unknown outcome, because the client's timeout nearly always met an attempt that waited for a silent group. So it is a stale result, which costs a new head for each attempt.

**Not built.** A completion does not store its parts again: that would change their ETags, which the S3 client holds. A leader that cannot reach two live servers of a group defers the large writes of their placements.
