# Repair on a link that readers keep busy

## Problem

The controller of [delay-controller.md](delay-controller.md) had run on limited links only in the model. In network namespaces it about equals dafce1d with readers at 10% of a link:
1.29 against 1.24, side by side at 300 Mbit/s. With readers at 30% it is worse: 1.8 to 2.2 at 65 to 73% of the spare capacity, where dafce1d had 1.30 to 1.38 at 55 to 58%. **This is open.**

## Cause

The client's window was the first suspect. With 20 times its burst allowance the ratio did not improve at 10% (1.33 against 1.26), and little at 30% (3.65 against 4.35, on an overloaded machine
on which dafce1d had 1.84).

A log of the probes showed the base. At 10% it is 0.4 to 1.1 ms, and the median probe takes 3 to 4 ms, as designed. At 30% it started at 6 ms, took 30 s to fall to 1.3, and the p99 followed it.
The base is a quantile of the delay in a drain, so it includes the readers' own queue, which a probe cannot tell from jitter. dafce1d used the minimum, and that starved repair under jitter.
By reading, a drain also fails to empty a link without delay, because the smallest window of one fragment for each pair of zones still fills it.

## Options

300 Mbit/s, readers at 30%, each run on a machine with 8 vCPUs. The spread of the unchanged code is as large as any gain.

| Design | Ratio | Utilization | The model's tests |
|---|---|---|---|
| dafce1d | 1.72 | 39% | |
| **Unchanged (kept)** | 2.01, 3.02, 3.37, 3.39 | 52 to 61% | Pass |
| A drain also paces its grants, at least one in 15 ms | 2.39, 2.55 | 52 to 56% | Pass |
| A drain paces at a sixth of the rate | 2.93 | 46% | Too few probes: jitter closes the window |
| That, with the base at the quantile 0.3 instead of 0.45 | 2.16 | 59% | The same |
| That, with a first base of at most half a target above the minimum | 2.41 | 46% | Fail on jitter and on a longer route |
| A sixth of the rate, and the last drain alone can lower the base | Void: the healthy p99 was 305 ms | | The same |

Not tried: a target that falls as the readers' load rises. The servers know the bytes that they send to clients, which would separate that queue from jitter.

## Separate machines

On d4e910a, 150 machines rebuilt 4.7 GB in 45.4 s, with a p99 of 72 ms healthy and 66 ms in the rebuild, and 25,163 operations without a failure. The two single servers, of 126 and 257 MB,
took 8 and 16 s. The group's rebuild began 9 s after the loss and ran at 122 MB/s. Four runs of earlier commits had ratios of 1.02 to 1.17, and took 32 to 36 s for about 3.5 GB.
