# The baseline

The tag `baseline` is commit `7e3a3ec026db57aab4cc2ef1878fba815f6ffb62`, the first in which `make demo` runs the main job
on 75 server processes. It already has the assembly kernel, the multiplexed transport and blinded repair.

`coset dev start`, then `coset bench --duration 3s` with the flags below. One 32-vCPU AMD EPYC virtual machine with an ext4
disk and nothing else running; six runs, lowest to highest.

| Flags | Result |
|---|---|
| `--size 4KB --objects 200 --concurrency 1 --read-share 1` | median 2.34 to 2.74 ms, p99 5.1 to 5.5 ms |
| `--size 4KB --objects 200 --concurrency 1 --read-share 0` | median 7.0 to 8.5 ms, p99 8.9 to 13.3 ms |
| `--size 4KB --concurrency 256 --read-share 1` | 5,272 to 5,980 reads/s |
| `--size 4KB --concurrency 256 --read-share 0` | 2,188 to 2,507 writes/s |
| `--size 50MB --objects 8 --concurrency 8 --read-share 1` | 2,028 to 2,507 MB/s |
| `--size 50MB --objects 8 --concurrency 8 --read-share 0` | 548 to 679 MB/s |

Repair was not yet paced in this commit.
