# A repeated access key kept its rights if one entry had an error

**Found by** the gateway tester (a model).

**How it showed.** A second, narrower entry had a misspelled setting, and the first entry still deleted.

**Cause.** An entry that did not decode was skipped with its access key.

**Fix.** A lenient pattern finds the access keys of such an entry, and voids them.

**Cost.** None.

**Tests.** `TestGateway/keys-reload`.
