# Two values from other servers could cause a panic

**Found by** a reader of the code (a model).

**Symptom.** A negative count in a coordinator's survey ended `status`. A send that waited for the throttle while its receiver's group was removed ended the server. Both showed in unit tests, and neither on a cluster.

**Cause.** The count was used as a slice index, and the missing group was dereferenced.

**Fix.** Such a survey is ignored, and such a send is refused.

**Cost.** None.

**Test.** `TestSurveysBoundTheMarginOfALargePlacement`, `TestLinkToARemovedGroupIsRefused`
