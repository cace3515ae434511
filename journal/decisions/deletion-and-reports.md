# Two rules that protect live shares

## A late statement and a share that moves back

The catalog says "this segment has moved away from your group". Before the server acts, the segment moves back: the group's
coordinator probes, finds the old share, and commits the move. The statement then deletes a share that the catalog counts on.

| Option | Result |
|---|---|
| Store the placement epoch in each share, and rewrite it when a move finds an old copy | Correct, but a probe becomes a durable write |
| One fence per server: the highest placement that any probe has named | One forged probe stops all collection of moved shares until a restart |
| Register a share in memory before asking for its statement; a probe in that window raises its epoch (chosen) | Nothing is stored. A probe before the window implies that the move was recorded, so the linearizable statement says "live" |

The last option needs every statement to be requested after the registration. So a moved-away entry of the dead log is only a hint
to ask again; only "dead" is applied directly.

## One lying follower

A server deleted what one voter's dead log named, so a lying follower could erase live shares on every server that asked it. The check of the
proofs found that by reading. Passing the dead IDs through the classification would have reused its two voters, but after a restore that answers
"unknown" for a deleted segment of a protected epoch. So a server now takes only the common prefix of two voters' pages, and asks a third if they differ.
Of the same kind, a follower could add keys outside a prefix to a listing, which `rm -r` would delete. The client now rejects such a page.

## Reports of wrong shares

The first design had the client report the shares that differ from an authenticated decode. If a server drops a share on any reader's
word, a lab with a read grant destroys a file by reporting 22 of its shares, also in a write-once bucket. A server cannot check
the claim, because it never sees another share.

So a server drops a share with valid fingerprints only for an administrator of the bucket, who could delete the file anyway. For
anyone else it verifies the fingerprints, logs the report and counts it for an alert. `coset admin check` then finds and drops the
share. `TestReadGrantCannotDestroyAFile` holds the rule. The price is that such a share stays until an operator runs the check;
reads decode around it meanwhile.
