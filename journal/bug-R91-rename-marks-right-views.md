# R91: a rename marks views that are right

**Found by** a tester of the fix of [F3](bug-F3-rename-that-comes-late.md), which caused it.

**How it shows.** A view that was built after `aliases` had been set gives `55000` once the producer registers that rename. The views of `avro-renames.case` and `protobuf-renames.case` are marked too, although their sums are right.

**Cause,** by reading. The source's note that it has read events without the column lasts for good, and does not say which views counted them. `LateRenames.countFormerNames` also counts names that `aliases` has.

**Not attempted yet.** F3's fix stays, since it turned wrong totals into this error.

**Test.** `view-mended-by-aliases-is-marked-later.py` is expected to fail.
