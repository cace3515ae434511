# `rm -r` deleted a key that `get -r` omitted

**Found by** the tester of public bug reports (a model).

**Symptom.** With the keys `run` and `run/sample`, `get -r B/run DIR && rm -r B/run` lost `run`.

**Cause.** A tree download fetched the key itself only if no key was under it.

**Fix.** `get -r` and `sync` name that key as a failed file. `rm -r` stays as its help describes it: a withdrawal relies on it to cover the key.

**Cost.** One catalog read for each tree. Such a tree needs a final slash to exit with 0.

**Tests.** `TestTreeDownloadNamesKeyThatIsAlsoItsPrefix`.
