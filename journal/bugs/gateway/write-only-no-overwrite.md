# `--no-overwrite` was refused with only the write grant

**Found by** the third client tester (a model).

**Symptom.** `aws s3 cp --no-overwrite` got 403 for a new key.

**Cause.** The gateway looked the key up before the upload, which needs the `read` grant.

**Fix.** Without that grant, only the commit evaluates `If-None-Match: *`.

**Cost.** A refusal then follows the whole body.

**Test.** `TestGateway/false-repetitions`.
