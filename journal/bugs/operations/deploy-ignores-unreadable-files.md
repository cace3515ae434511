# `coset-deploy install` ignored files that it could not read

**Found by** a developer who read the script (a model).

**Symptom.** If the local `tar` failed, the script started the server with part of its files, deleted the bootstrap marker and exited with 0.

**Cause.** The pipeline's exit code was that of `ssh` alone.

**Fix.** `pipefail`, and the service starts in a second step.

**Cost.** One more SSH connection for each server. The script needs bash.

**Test.** `TestDeployFailsIfItCannotReadAllFiles`
