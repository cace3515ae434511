# A small memory_limit stopped the rebuild of a group

**Found by** the disk tester (a model).

**Symptom.** With 16 MiB, every job of a group's rebuild was refused as overloaded, and repeated for ever.

**Cause.** A job's size does not depend on the limit.

**Fix.** A server refuses a limit below 128 MB. The busiest participant in the repair tests reserves 60 times the job's bytes, of which a rebuild has about 1 MiB. Smaller jobs were rejected, because a coordinator does not know the other servers' limits.

**Cost.** A server with a lower limit does not start until it is raised.

**Test.** `TestServerMemoryLimitMustHoldARepairJob`
