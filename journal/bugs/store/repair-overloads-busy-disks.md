# Repair overloaded busy disks, and reads were refused

**Found by** a tester (a model), on 75 machines with disks capped at 150 operations per second.

**Symptom.** With the disks at 73% from cold ranges, one lost server raised the read p99 from about 90 ms to a second, and 12 of 2,885 reads were refused.

**Cause.** Background work took 4 steps after each 80 ms without one, however far it was ahead of its deadline. On a capped disk it also emptied the token bucket.

**Fix.** It takes what clients leave, and one step per 500 ms. Only late work takes a quarter, and not ahead of a waiting small read. The queue that steps have caused does not count
toward an overload. [disk-time.md](../../decisions/disk-time.md) has the design.

**Cost.** A rebuild beside clients at 70% is slower: 31 MB/s instead of 55 on modelled disks. A job has one more optional field. A coordinator of 0.5.0 does not set it.

**What remains.** Where small reads overload a disk, a late rebuild passes them again, because it got only 2 MB/s and would have missed any deadline. It then gets 16 MiB/s of a modelled hard disk.
Above about 80% of load, it can so prolong refusals that a burst has started.

**Tests.** `background_test.go` in `diskqueue`, `TestOnlyALateJobTakesTimeFromABusyDisk`, `TestScrubOfABusyDiskEndsWithinItsInterval`.

A tester then rebuilt files of 9 MB at 0.4 MiB/s beside one disk that was always busy, because each share was a step. Short steps now share a wait: `TestShortStepsShareTheWaitOfAWholeStep`.
The same tester's purge timed out beside such a rebuild, because the erasure waited for a commit lock whose holder yielded for a minute. A wait of 1 s for that lock now makes background work late: `TestWaitForACommitLockHastensBackgroundWork`.
The preload of key blocks also takes the disk's turn now. It still ignores `repair pause` and `repair_disk_rate`.
