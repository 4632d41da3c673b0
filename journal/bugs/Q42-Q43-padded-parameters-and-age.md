# Q42 and Q43: two answers that differed from PostgreSQL's

**Q42.** In `c = $1 AND t = $1`, PostgreSQL makes the parameter a `bpchar`, and so drops its trailing spaces for the `text` column too.
Tidemark has no `bpchar` of any length, and made it a `varchar`, which keeps them.

| Option | Result |
| --- | --- |
| Trim the value | Wrong where PostgreSQL shows the spaces: in the output, `LIKE` and `concat`. |
| Refuse every second use | Breaks `c = $1 OR d = $1`, and values without spaces, for which both types agree. |
| **Refuse a second use only of a value that ends with a space, and not beside a `char(n)`** | Chosen. An array's second use is always refused. |

**Q43.** `age()` turned both instants into local times, and then asked which was later. In the hour that repeats, PostgreSQL goes by the
instants. The new function `age in zone` does that. Stored plans keep the old call, so they still retract what they stored.

**Tests.** `PaddedTextTest` and `TimeZonesTest`, beside PostgreSQL.
