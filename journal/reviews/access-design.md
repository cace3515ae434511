# Review of the design of access

A model that had not written [the design](../decisions/access.md) read it against the code at 5100ab7, before anything was built. This is a review on paper.
The same model then built grants and people, so [those](../decisions/prefix-grants.md) still need an independent tester.

## Grants and people

The core holds: signed names for the scope, voters only for freshness, and revocations outside the catalog.

| | Finding | Result |
|---|---|---|
| 1 | **Two thirds of the servers is no bound at 600.** The other 200 can contain whole placements, and serve a revoked recipient under a lying leader. Two thirds and one half also give no overlap per placement | Count share indexes: all servers of 38, and one of 50 |
| 2 | **A grant cannot name the recipient's key.** Enrolment is offline and publishes nothing, so `--to LAB` finds no key. A key from the catalog would also let a lying leader choose among that name's certificates | The name, and the count of its revoked keys in the signed configuration |
| 3 | **Only share servers had a lease.** A follower that is cut off still answers a leaderless lookup, and the quorum of stamps binds only an honest client | Voters have a lease too |
| 4 | **A renewal of the signer's certificate ends its grants**, and so does the withdrawal of any unrelated grant, which revokes the serial | The catalog keeps the key's newest certificate |
| 5 | **A share server cannot verify a bucket's creation time**, so that field protects nothing | Deleting a bucket revokes its grants |
| 6 | **A scope of the key's hash needs the key in every write request**, and a question per key | The scope is the hash of the prefix |
| 7 | **The prefix `A` cannot be listed as `A`**, which would show `AB` | A listing needs a covering prefix with its slash |
| 8 | **A misspelt `[[revoked]]` header is an error in the previous entry**, so voiding the roles only for an error in a revocation restores the access | Any error in the file disables every role |
| 9 | **A revoked person exchanges the stolen OIDC token again**, if revocation goes by the start of the session | It goes by the token's `iat`, which may not be in the future |
| 10 | **Anyone can make the gateway fetch the provider's keys**, and the library keeps a withdrawn key until then | 2 requests per second and issuer; a new discovery every 5 minutes |
| 11 | An ignored session policy gives more than the caller asked for | It is refused |
| 12 | A journal of version IDs misses a commit whose reply was lost | A random ID in the journal goes into the version |

| Left out | Reason |
|---|---|
| Signed revocations, and their exchange every second | A server takes one from the bucket's administrator over TLS, or from two voters. A forged one only denies service, which a catalog can anyway |
| A hash tree of names; statements in the reader's requests | The server fetches its own evidence, so the read path of clients is unchanged |
| A check before each commit of the gateway | The check every second meets the 5 s |

## The other parts

| Part | Finding |
|---|---|
| Copies | A recipient that writes a head with binding digests makes the owner decode another key's segments under a name in the prefix. Until servers check a head's sources, readers must refuse a copy that has a scope, and a copier must not sign names for it |
| Locks | "A lying leader can still delete a locked version" is weaker than compliance mode suggests, and belongs in the manual |
| Locks | The median of a majority is right with one wrong clock only if the leader's samples are fresh. Old samples err early, which is safe for expiry, but shortens a default retention |
| Locks | A prefix grant's `write` must not set a date or a hold, or a guest makes data undeletable |
| Locks | Lock records on 75 holders are a second catalog. Collecting 50 million at a restore is open, and blocks every bucket meanwhile |
| Limited keys | A limited key that may certify `BUCKET:admin` can sign prefix grants for labs outside its list of names. The table should say so |
| Limited keys | Its revocations must be signed, unlike a grant's, because they lock a lab out of buckets that the revoker does not administer. They must also raise the count of finding 2 |
| Peer keys | A wiped server trusts its first dial, and wipes are weekly, so the pins protect only against an intruder without the address. The design says so; the threat model must too |
