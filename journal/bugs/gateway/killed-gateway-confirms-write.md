# A killed gateway confirmed a write behind a proxy

**Found by** the tester of the gateway's fixes (a model).

**Symptom.** Behind nginx, Arrow reported success for an upload whose gateway died during the completion.

**Cause.** nginx speaks HTTP/1.0, so the close after the status 200 and white space was a regular end of the body.

**Fix.** From the first white space until the result, the kernel ends the connection with a reset.

**Cost.** None.

**Test.** `TestCloseAfterPaddingResetsConnection`.
