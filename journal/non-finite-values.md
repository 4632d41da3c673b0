# Infinite times, and numerics that are no numbers

**Problem.** PostgreSQL tables mark an open end with `infinity`, and exports hold `NaN`. An event with either was rejected, and a `COPY`
failed. The values must pass through keys, aggregates and time filters without slowing ordinary ones.

**Today.** Each such value has a stand-in. An infinite date or timestamp is a long near the end of the range. A numeric that is not finite
is a `BigDecimal` with a scale that no real one has, and a size beyond them all. Comparisons, minima, maxima and ranges then need no special
case.

## Options

These were judged by reading the code that each would touch, and not timed.

| option | what goes wrong |
| --- | --- |
| Read them as NULL | `valid_to > now()` drops the very rows that never end. |
| A flag beside each value | Every loop and every stored row pays for it. |
| A further scale code in the compact form | Each loop that tests for "wide" would take it for a number. |
| **Stand-ins on the paths that are already slow** | Code that does not know them could compute with them. |

For numerics that last risk is closed at the source: `DecimalVector.get` fails for a stand-in, and only code that compares or stores
calls `getOrStandIn`. So a function that nobody adapted gives `0A000` and never a wrong number. Arithmetic follows the rules of doubles
on the operands' signs. A sum counts such terms apart, as it counts terms by scale, so it recovers when they are retracted.

`infinity` is one less than the greatest long. Time filters write a strict bound as the next value, and use the greatest long for
"never". Dates use the same value, so casts keep it. Times have no such guard as numerics have: a new function of a time must test
`Timestamps.isFinite` itself.

`non-finite.sql` compares the operators with PostgreSQL's on all pairs of these values.
