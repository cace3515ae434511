# The mutation `map-of-one-server` removed no safeguard

**Found by** a tester (a model).

**Symptom.** `make simulate` failed, because none of 100 seeds detected that mutation.

**Cause.** The mutation set the catalog's ID to 0, which selected a path that trusted one server. 75b0e3f3 deleted that path. The edit still applied, and two voters still confirmed each map. The check was intact.

**Fix.** The mutation stores the map of each single reply. Seed 8 detects it, as it did the former one.

**Test.** `TestMutations/map-of-one-server`
