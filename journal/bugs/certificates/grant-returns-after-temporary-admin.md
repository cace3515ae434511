# A prefix grant returned with its creator's admin access

**Found by** a tester (a model).

**Symptom.** A recipient was refused once the temporary admin access of the creator had ended, and read again after the creator had regained it.

**Cause.** The catalog revoked grants only when a new certificate lacked a permanent grant of the stored one. An end by time publishes nothing.

**Fix.** In format 6, a new certificate of a signer keeps only the grants whose admin permission continues without a gap. An ended timed grant or an expired certificate is a gap.

**Cost and what remains.** A lab that lets its certificate expire loses its prefix grants for good.

**Tests.** `TestGrantDoesNotReturnAfterTemporaryAdminAccess`.
