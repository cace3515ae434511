# A drain waited for a server with a failed disk

**Found by** the disk tester (a model).

**Symptom.** `admin drain` exited with 4 at each repetition while one server ran with a failed disk.

**Cause.** Only a server that did not answer counted as down.

**Fix.** A server with a failed disk counts as down, and is named as not compared.

**Cost.** None.

**Test.** `TestDrainEndsBesideAFailedDisk`
