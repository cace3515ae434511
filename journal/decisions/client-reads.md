# Client reads: trust, hedging and read-ahead

## What a read must verify, and when

The GCM tags bind the payload's total length, but not where the file ends and the trailer begins. A catalog that
moved that boundary could truncate a file, or pass trailer bytes off as data. For a multipart version it could drop,
repeat or resize parts.

Checking the trailer at the end of a read is too late for a range, and fetching it first costs a round trip. So the
first request to each server carries up to three ranges: key block, first rows and trailer rows. Nothing is delivered
until the trailer is verified. A 64 KB range costs at most 3 rows plus the trailer's, about 220 KB.

One gap remained: `CompleteUpload` seals the part lengths that the catalog lists. A false length would fail
authentication at the end of that part, but a range in a later part would return right bytes at the wrong offset. The
part ID that `PutPart` returns is therefore a hash of the segment ID, number and lengths, and the caller echoes it.

## When to hedge

A read needs 54 answers, so it sees the 98th percentile of its servers. A fixed delay cannot serve both 100-byte shares
on loopback and 255 KiB shares across data centers, and an average per server lags behind the load.

Choice: each fetch is its own reference. It notes when half of its shares have arrived, and hedges at a multiple of
that time. The multiple moves between 1.5 and 6 so that about 5% of fetches hedge. No failure detector is involved:
a new process read 50 MB in 0.52 s with a group paused, and in 0.54 to 0.70 s before, on a busy machine.

Two corrections:
- The first replacements for a frozen group's 12 shares would be the 3 untried servers of the same group. A group in
  which most servers are suspect is now demoted as a whole.
- Hedging bulk batches as eagerly as small ones cost CPU for nothing. On a busy machine, 13% of the client's time went
  into recovering shares outside the information set. The delay now grows by 0.1 ms per KB of share.

A server stays suspect while the transport's connection owes an answer, so it is used again as soon as it replies to
anything. There is no prober and no expiry to tune.

## Which shares

The information set decodes with 504 products per stripe, and each share outside it adds 54. Spreading reads evenly
over 75 servers would cost about 2.5 times the decoding, and a new matrix for most reads (80 us against 5 us for a 4 KB
file). Reads therefore use the information set, and the client's own zone if it is known, and leave it only for servers
that are late, refusing or down. The price is that the last zone serves few reads while all is well.

## Read-ahead

The first version requested four times the consumed bytes for every range. htslib asks for `bytes=N-` and hangs up after about
400 KB, so a 100-base query fetched 6.5 MB; with a factor of one it fetched 2.2 MB. But a slow ramp costs six round
trips on an 8 MB range whose caller wants all of it. The caller now says which it is: a range with a length gets full
read-ahead, and an open-ended one gets a factor of one for its first 2 MiB and nine after that.
