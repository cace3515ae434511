# Frozen servers stopped all uploads and doubled a gateway's memory

**Found by** the stress tester (a model). With 150 uploads of 8 MiB and SIGSTOP for one server per group, no upload succeeded for 27 to 40 s, and the gateway
grew to between 938 and 1,284 MB.

**Causes.**
- Calls to a frozen server kept their reservations until the transport closed the connection, also after their write had committed or dropped that server.
  They filled the client's budget, and every write waited for memory.
- A batch with messages of up to 8 KiB had one buffer for all 75 shares. One pending call pinned it, and the budget counted only that call.

**Fix.** Each batch has a timer. Once the write rule has not needed its pending calls for 750 ms plus the link's late delay, and a transfer waits for memory, it drops
their servers and cancels them. Each share has its own buffer, and the array of calls stays charged until the last call ends.
Cancelling at each drop was rejected: a committed write drops nobody. Cancelling at each commit would leave most writes to repair.

The same loads now pause for at most 1 s and peak at 422 MB.

**Cost.** While memory is short, a server that lags by a second loses that share, and repair supplies it. Writes can still pause for about a second when servers
freeze. A write with a pending call holds 38 KB more of the budget, so a slow server limits a client with 128 MiB to about 3,000 small writes a second, by calculation.

**Test.** `TestCallsToSilentServersDoNotExhaustMemoryLimit` took 18 s of virtual time before, and under 2 s now. `TestBudgetCoversMemoryOfPendingCall` covers the accounting.
