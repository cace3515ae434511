# The scrub of a damaged store took over 3 minutes

**Found by** seed 6 of the [fault campaign](../../reviews/fault-campaign.md#runs), once.

**Symptom.** After bit flips and truncations on a running group plus 2, one server had not completed a scrub within the campaign's 3 minutes.
It did not stall: it dropped about 300 damaged shares, between 6 and 32 in every 10 s. Until its drop, a damaged share counts as present.

**Cause.** Not confirmed. The scrub drops one share at a time, with syncs for each, and four clusters shared one disk.

**Open.** No fix was attempted, and no test reproduces it. Dropping a log's damaged shares together would need fewer syncs.
