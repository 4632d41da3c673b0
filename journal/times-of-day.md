# Times of day

**Problem.** Tables copied from an upstream database declare `TIME`, which got `0A000`.

**Options, by reading.** Another name for `interval` would not wrap at midnight, and drivers would get the wrong type. So `time` is a kind of its own:
microseconds since midnight in a `LongVector`. Rows, keys, comparisons and aggregates treat it as they treat any long.

**Numbers in sources.** Without a schema, Debezium sends a time in milliseconds or microseconds, depending on the upstream column. Every count of
milliseconds is also a valid count of microseconds, so no test of plausibility can find a wrong unit. And PostgreSQL reads `120000` as noon.
So a number is rejected unless `timestamp_unit` names that very column. With a schema, the decoders already spelled times as text, and did not change.

**What is easy to miss.**

- `24:00` is a value, and `23:59:59.5` rounds up to it.
- A `time` shares its category with dates and timestamps, but widens to none of them. It widens to `interval`, which gives it `sum`, `avg` and `date_trunc`.
- A `RANGE` frame must not wrap at midnight, so it compares intervals.
- `localtime` does not rise for good, so a view's filter on it gets `0A000`.
