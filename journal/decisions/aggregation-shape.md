# Direct or forwarded aggregation

[Lanes](repair-lanes.md) have replaced this. Commit 790e806 has the code.

Both shapes send 4 masked values across groups per rebuilt share. Direct sends all 4 into the target group; forwarded passes one
value through the helping groups, at the price of 3 more hops per job.

The guess was that direct would win with delay and no bandwidth limit, and that a limit per pair of sites would hit both alike, since
each puts one value on each of 4 links. Direct was the first default. Both guesses were wrong; the runs are in
[multi-site.md](../reviews/multi-site.md#aggregation).

- Forwarded was faster in all 6 pairs of runs. Half as many bytes enter the target group, and with one machine per group that
  machine's network is the narrowest point. Jobs overlap, which hides the hops.
- Under the limit, direct jobs also failed with "no answer to pings": a connection waited over 8 s behind a full link. The retries
  raised the bytes into the group from 2.0 GB to as much as 3.0 GB.

Forwarded is the default. Direct stays as `direct_aggregation = true`, with its audit and fault tests. The comparison was not
repeated with one machine per server, where the target group has 15 network interfaces and the gap should be smaller.
