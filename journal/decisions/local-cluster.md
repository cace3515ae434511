# Faults in a local cluster

## Partitions without root

`coset dev partition` must drop traffic silently, at once, for up to 990 processes that share one loopback address.

| Option | Verdict |
|---|---|
| Firewall rules or network namespaces | Need root. |
| A proxy in front of each server | Doubles the sockets and copies of every benchmark. |
| A rules file that each process polls | 990 pollers, and the command returns before the effect holds. |
| One memory-mapped table, read by the dialing side on each read and write | Chosen: two atomic loads, and immediate. |

Only the dialer knows both ends before the handshake, so it stalls both directions. It stalls rather than discards, which
is what TCP shows to a program: bytes arrive after healing, and so does a close. A stalled connection waits on one
poller per process. What this does not model: the close of a killed dialer crosses the partition, and the kernel never
times a connection out.

## Finding a server's process

A PID file alone can name a recycled process: the process table has 32,768 entries, and a large cluster uses thousands
of threads. Comparing start times from `/proc` works only on Linux, and only for servers that `coset dev` itself started.
Instead the server holds a record lock on the file, and the kernel says who holds it. The ID is written once the server listens,
so the same file signals readiness. The lock is released slightly before the sockets are closed, so `kill` also waits for
the threads to exit.

## Ports for tests

Port 0 does not work for a server that must restart at the same address: while it is down, an outgoing connection can take
its ephemeral port. `FindFreePorts` uses blocks below the ephemeral range, and reserves a block between processes by binding
its first port for UDP.
