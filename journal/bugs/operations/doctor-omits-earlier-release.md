# `doctor` did not name a server that missed the upgrade

**Found by** a tester of the operator's tools (a model).

**Symptom.** A server that was down when the upgrade ended rejoined with the earlier release, and `doctor` did not name it.

**Cause.** It only counted version strings, which are equal in builds from a checkout.

**Fix.** Once the upgrade has ended, it names each server that does not read the catalog's format.

**Cost.** None.

**Test.** `TestServerOfAnEarlierReleaseIsNamedAfterTheUpgrade`
