# Timestamps with a precision

**Problem.** Tables copied from an upstream database or a Flink job declare `TIMESTAMP(3)`, which got `0A000`.

**Options.** Accepting the precision and ignoring it would give other groups and keys than PostgreSQL. So it is part of the type, like a
numeric's, and a value is rounded wherever it gets that type: in `TextFormat.parse`, in casts, and where a source reads a count since 1970.
Comparisons use the plain type, so a finer constant finds no row. The JSON decoder's fast loop does not round. It leaves a fraction that
is too long for its column to the general path, with the test that it had for seven digits.

**What is easy to miss.**

- PostgreSQL rounds a half away from 1 January 2000, so `1999-12-31 23:59:59.5` goes down.
- Four tests in `Zoning` and `CallBinder` compared whole types, and would have taken `timestamptz(3)` for something else.
- `ClockInverse` took any cast of `now()` for a shift. A rounding one is a step function.

**`TIMESTAMP(6)` stays the plain type**, as earlier releases stored it. Its modifier is thus -1, where PostgreSQL has 6.
