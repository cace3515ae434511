# `admin check` reported a stored share as lacking after one failed probe

**Found by** a developer (a model), when `TestDeploymentRehearsal` failed once on a saturated machine.

**Symptom.** Right after `admin wait-healthy`, `admin check` lacked one share and exited with 4. 65 repetitions passed, so the trigger of that run is inferred.
A `SIGSTOP` of one server for 8.6 s gives the same output on real processes.

**Cause.** The check ends with a probe of each server, and sent it once. The transport gives up a dial after 8 s whatever `--timeout` says, and for up to a second afterwards
fails calls with that dial's error. `admin wait-healthy` already repeats its probes.

**Fix.** A probe that fails with a retryable error is repeated once after a second, unless the map lists the server as down. With the same pause, the check finds 75 shares.

**Cost.** A server that is dead and still listed as up adds 1 s to the check of a file, and a silent one up to about 9 s.

**Test.** `TestCheckRepeatsAFailedProbe`
