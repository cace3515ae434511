# Journal

One file for each design decision, review or bug: the problem, the options with their numbers, what failed, and the choice. An entry describes the code of its
day. The [manual](../README.md#manual) describes the current product.

| Directory | Contents |
|---|---|
| [decisions](decisions/README.md) | Designs, with the alternatives that were tried |
| [reviews](reviews/README.md) | Independent checks of proofs, promises and tests, and measurements |
| [bugs](bugs/README.md) | Bugs by area, each with its cause, its fix and the narrower cases that remain |

An entry starts with its title. `go test ./test/repository -run TestJournalIndexes -update` writes the three indexes from those titles.
