# `make simulate` did not detect `holders-outside-placement`

**Found by** a tester of the test suite (a model).

**Symptom.** No seed of `forged-plans` stored a wrong share under that mutation.

**Cause.** The defect has three safeguards, and the mutation removed two. The third, in the store, refuses to replace a verified share: with three liars outside the placement, the decisive jobs ended with "a verified share of segment ... is stored". The product was right, and the mutation did not contain the defect.

**Fix.** The mutation removes the store's check too. The episode, its seeds and the expected message are unchanged.

**Cost.** None.

**Test.** `TestMutations/holders-outside-placement` in `make simulate`
