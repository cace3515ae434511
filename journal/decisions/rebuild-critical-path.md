# What a rebuild's jobs wait for on separate machines

## Questions

With one server per machine, 0.5.0 rebuilds a server at 82 MB/s and a group at 11 MB/s per target. One machine cannot say why, because its cores saturate first, and virtual time predicts 126 and 75.

1. Which message arrives last in each step of a job, and from which machine?
2. Do the links' windows limit a group's rebuild, or does the slowest machine?
3. What is the read p99 beside a server's rebuild, with capped disks at 30% and at 70%?

The smallest cluster for these has one placement on 75 machines, 7 more groups of zone 0 on one machine each, and 5 gateways.
