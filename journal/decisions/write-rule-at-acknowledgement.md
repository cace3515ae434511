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

## A loss at the commit

Every protocol has a step after which a version is visible for good, and the group can die between that step and the reply. A refusal would then be false. An acknowledgement needs new shares: with a group lost,
the 60 remaining shares of dimension 54 keep rank 40 after the next promised loss. Only a process that has the bytes, or may read them, can make those. So for a completion or a long pipe without the read grant,
no protocol ends in an acknowledgement or a refusal before the repair. For every other write, the choice is who may replace the version.

| Option | Why not |
|---|---|
| Acknowledge what satisfied the rule at its proposal | That is the old bug: a file that is acknowledged seconds after the loss does not survive the next one. |
| Retract the version, and refuse | Readers and watchers have seen it, and would then read an older one. |
| Publish in a second entry, or probe before each proposal | Every put pays a round trip, and the loss can follow that too. |
| Write a second version | One put leaves two versions and two charges, and a write-once bucket refuses it. |
| Let a lab replace its degraded versions | A stolen key could replace acknowledged files in any outage. |
| Let the leader record that it has withheld the reply | A new leader cannot know whether the old one has replied. A writer that sends too few shares could cause that record at will. |

**Choice.** The write rewrites its own version. The catalog cannot compare contents, so it requires three things in place of the admin grant. The replaced head's write key, which exists only in the memory of that call, signs the new head.
The map shows an outage that has taken the version's margin, which no client can cause. And the version is younger than 5 minutes plus 1 s per 4 MiB, which bounds what a modified client gains by keeping its write keys:
in such an outage it can change a file that it has just written, under a new ID and with an audit record. Writes without a loss store and send nothing more.
