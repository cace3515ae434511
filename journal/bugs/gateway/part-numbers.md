# `partNumber` read another part than GetObjectAttributes listed

**Found by** the tester who tried public bug reports of other stores (a model).

**How it showed.** In an object of the parts 2, 3 and 4, number 2 read part 3.

**Cause.** GetObject counted positions, and GetObjectAttributes reported the uploaded numbers.

**Fix.** Both use positions, which keeps a download of the parts 1 to `x-amz-mp-parts-count` right.

**Cost.** None.

**Tests.** `TestGateway/part-positions`.
