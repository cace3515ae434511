# A refused configuration spread and stopped the catalog

**Found by** the catalog tester (a model).

**Symptom.** `apply-config` refused a file that revoked 6 voters. A server was then installed with that file. Up to 68 servers adopted it, and the catalog stopped.

**Cause.** Every server passed on its newest configuration, and a leader offered it to the catalog, also if it came from the installed files.

**Fix.** A server passes on, offers and takes the catalog's format from only a configuration that it has received from the cluster. It still runs under the installed one.

**Cost.** A server without a stored configuration fetches one at each start. Installing `cluster.signed` on servers no longer applies it; `apply-config` does.

**Test.** `TestConfigurationFromInstalledFilesIsNotPassedOn`
