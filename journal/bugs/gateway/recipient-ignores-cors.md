# A recipient's gateway ignored the CORS rules

**Found by** a tester (a model).

**Symptom.** A preflight request got 403 at the gateway of a lab that had only a prefix grant.

**Cause.** The client refused from its certificate alone, to keep unsigned requests out of the audit log. Only the catalog knows prefix grants.

**Fix.** The catalog decides, and records no denial of `CORSRequest`.

**Cost and what remains.** An unsigned request with an origin and a new bucket name costs one query of the catalog. The fix applies once the upgrade has ended.

**Tests.** `TestRecipientReadsCORSRulesAndAStrangerLeavesNoDenial`.
