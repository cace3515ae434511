# samtools had no keys after a sign-in

**Found by** a tester (a model).

**Symptom.** With the settings of a role, samtools and tabix sent unsigned requests.

**Cause.** htslib runs no `credential_process`, and its file had the static keys, which a role lacks.

**Fix.** The settings of a role define a shell function for each htslib program, as for s3cmd.

**Cost and what remains.** A program that starts samtools itself bypasses the function, and must be given the keys in its environment.

**Tests.** `TestRoleSettingsGiveHTSlibProgramsTemporaryKeys`.
