# A malformed lifecycle filter expired the whole bucket

**Found by** a tester (a model).

**Symptom.** `<Filter>tmp/</Filter>` got 200 and applied to every key. Like mistakes removed a default retention or all tags.

**Cause.** `encoding/xml` skips what it has no field for. A table of permitted children repeated the Go types by hand, lacked the documents that came later, and ignored text and attributes.

**Fix.** `s3xml.Parse` takes the schema from the type of its target, so a new document cannot lack one. It refuses unknown elements, text in a container, and attributes. The table is gone.

**Cost and what remains.** None known.

**Tests.** `TestEveryMisplacedOrUnknownContentIsRefused` changes each element of each document in five ways.
