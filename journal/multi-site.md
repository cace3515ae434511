# What separate machines showed

The figures are in [docs/multi-site.md](../docs/multi-site.md). Three things appeared that one machine had hidden.

1. **The repair budget is per server.** The first run had 15 servers on each 4-core machine with the default `repair_cpu_share`,
   5% of the cores each, so 75% of a machine. The group was rebuilt in about 5 s, and read p99 over the window went from 55 ms to
   273 ms. With 0.02 cores per server it was 48 ms to 50 ms, and the rebuild took 15 s. With one server per machine the default is
   right. Servers that share a machine need the setting.
2. **A returning zone was rebuilt needlessly.** A site was cut off for longer than the grace period. Its groups reported within 2 s
   of each other, and the first ones back were given 13 placements of the others. The grace period now runs only while the zone has
   a group to move to.
3. **Lookups stalled for 565 ms when a dead voter was replaced**, because the fallback during the membership change waited for that
   voter. This was fixed and checked on one machine (504 ms to 94 ms); the run with the leader's group predates the fix.

Left alone: a voter used 0.3 core at 266 files/s, and the voters' machines were the busiest in every run.
