# Reads during a rebuild on a busy link

Does a read stall or fail while a group is rebuilt and readers use 30% of a link? Each row is one run on 75 processes, which lose a group plus 2 servers:

    go run ./test/benchmark/headline -groups 5 -min-size 50MB -max-size 100MB -healthy-duration 30s -link-load 0.3 -link-rate 100 -link-queue 100ms -files 13

| Link, queue, files | Until full redundancy | Reads | Failures | p99: healthy; afterwards | Slowest |
|---|---|---|---|---|---|
| 100 Mbit/s, 100 ms, 13 | 219 s | 59 per second | 0 | 137; 1,160 ms | 2.2 s |
| 300 Mbit/s, 10 ms, 24 | 124 s | 184 per second | 0 | 79; 432 ms | 0.84 s |

No read failed or came near the timeout of 30 s, so nothing was changed. The p99 rose by more than the documented factor of 2 to 3. Other work kept the load average of the 32 cores
between 230 and 360, and these runs do not separate that from the rebuild.
