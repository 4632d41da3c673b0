# Time zones

**Problem.** The time zone that a client sent was ignored, so a driver in New York wrote 21:00 and read back 16:00.

**Today.** The binder writes the session's zone into the plan. `Zoning` turns each cast or call that depends on a zone into one that names
it, and reads literals into UTC. Nothing after the binder knows a session's zone, except the gateway's text formats. In UTC nothing is
rewritten, so those plans are the ones from before.

## Options

| option | why not |
| --- | --- |
| A zone in the evaluator's context | It has to travel with each scan, write and view to the workers, constant folding needs it, and a missed place is silently UTC. Not built. |
| A zone in the type `timestamptz` | Types are compared for equality everywhere, and stored. Not built. |

Every cast and call passes through `Typing`, so two hooks cover all statements. The price is a plan for each zone
in the cache, at most 32 for one text.

## Cost

One node, a million rows, three runs each on a busy machine, in milliseconds. Each row looks its offset up in
Java's rules. Keeping the last stretch between two changes of the clocks would remove most of that, and is not built.

| query | UTC | New York |
| --- | --- | --- |
| distinct `x::date` | 45 to 65 | 57 to 69 |
| distinct `date_trunc('day', x)` | 31 to 39 | 86 to 176 |
| `max(x + interval '1 day')` | 27 to 39 | 127 to 206 |
| `sum(extract(hour from x))` | 52 to 75 | 54 to 72 |

## What was not obvious

- `CET` is a zone with summer time in `SET`, and a fixed abbreviation in `AT TIME ZONE`. Plans spell the zone `:CET`.
- The other settings that change results were already refused. Only `TimeZone` was ignored.
- A view's `now()` filter needs a function of time that never falls, and `now() - INTERVAL '1 day'` falls twice a
  year in New York. Refusing it would have broken that filter for each JDBC client outside UTC. Exact results need
  several lifetimes for a row. The first answer let the limit stand still in that hour and said so in the manual, which
  is still a wrong answer twice a year. `ClockFalls` now finds the falls near a row's limit by looking every five minutes, once for
  each day, and only the rows whose value lies inside a fall get several lifetimes.
