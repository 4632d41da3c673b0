# N123: a flattened interval was read as seconds

**Found by** a tester of [the clients and connectors](../runs/tested-clients.md).

**How it showed.** Without a schema, 15 minutes were served as 250,000 hours.

**Cause.** Only whole events were read by their columns' types. So a flattened decimal in base64 that had only digits, such as `"1200"`, also passed for that number.

**Fix.** `BareRows` reads the intervals and numbers of a row with a sign of Debezium by the same rule, in upserts and in sources that append. Any JSON source now takes `decimal_handling_mode`.
Dates as numbers are still rejected, and times and bytes still need their options. The upgrade marks the intervals of plain JSON sources with `on_default_value = 'accept'`, since 0.6.0 read such events only under that.

**Tests.** `flattened-without-a-schema.case` and `SourceBugsTest`.

**Cost.** Such events are rewritten one at a time if the source has an interval, or they have a string that may be a decimal. That was not timed.
