# `rm -r` deleted a key that `cp -r` omitted

**Found by** a tester (a model).

**Symptom.** With the keys `run` and `run/sample`, `cp -r B/run C/run && rm -r B/run` lost `run`.

**Cause.** Only tree downloads had [the check](get-tree-omits-prefix-key.md).

**Fix.** `TreeTransfer.ReportOmittedKey` is the one check, and `cp -r` and `mv -r` call it too.

**Cost.** One catalog read for each tree.

**Tests.** `TestTreeDownloadNamesKeyThatIsAlsoItsPrefix`.
