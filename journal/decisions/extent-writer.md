# The writer of extents

This entry covers the client's side of [extents](new-formats.md#extents).
