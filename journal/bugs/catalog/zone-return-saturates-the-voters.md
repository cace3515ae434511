# The return of a zone saturates the voters (open)

**Found by** [the run at full size](../../decisions/full-size.md), once.

**Symptom.** 180 servers returned at once, at 2,660 operations/s from 9,000 labs. Within 5 s the voters refused for saturated cores, and 55% of the reads and 30% of the writes of the next minute failed. The rate of failures was falling
when the load ended. No answer was wrong, and all files were readable afterwards.

**Cause.** Not shown, because no profile was taken. A voter used 2.9 cores against at most 1.7 when healthy. It had 700 goroutines in the admission queues, 600 in the consensus layer, and 10 in reads from its disk. Two loads begin at that moment:

- Each returning server compares all its shares with the catalog, and each coordinator lists the index of its placements. The servers' queries pass the labs' permits.
- Each change of the map makes 9,000 labs fetch all of it from two voters, which encode it for each request.

**Test.** None. A smaller cluster has not been tried.
