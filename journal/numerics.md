# Exact numerics at the speed of longs

**Problem.** Revenue is `sum(quantity * unit_price)` and must equal PostgreSQL's answer in every digit, trailing zeros included.
PostgreSQL's numeric has no fixed width, and each value has a scale of its own: `1.0` and `1.00` are equal and print differently, and the
scale of a quotient depends on the operands' values. Each order's price is parsed, multiplied and stored, so this must also be fast.

**Today.** Each value is a long with a scale of its own, and becomes a `BigDecimal` only where that overflows. [`NaN` and the
infinities](non-finite-values.md) were added later.

## Options

| Option | Verdict |
| --- | --- |
| A double | Wrong digits. |
| A long with the scale in the type | Cannot hold `avg`, a quotient or a column without a declared scale. Not built. |
| A `BigDecimal` for each value | Right, but an object for each value of each event. |
| A long and a scale for each value, and a `BigDecimal` where that overflows | Chosen. |

The figures are nanoseconds a row over 4,096 rows, the best of 15 runs of a throwaway program, on a busy 32-core AMD
EPYC (load about 45):

| Operation | Long and scale | `BigDecimal` |
| --- | --- | --- |
| Parse a price | 16 | 28 |
| Multiply two prices | 2.3 | 3.7 in a bare loop |
| Add two prices | 2.0 | not measured |
| Multiply when one operand has over 18 digits | does not fit | 39 |
| Divide a price by a quantity | not built | 59 |

We expected `BigDecimal` to be ten times slower. For small values it is less than twice as slow in
a loop whose garbage dies at once. The choice stands because the codecs and sums read the longs
directly and the hot path allocates nothing, not because of the multiplication.

Division has no fast path. PostgreSQL gives a quotient at least 16 significant digits, so most would
not fit a long anyway, and the main job divides only integers.

## Keys

Equal numerics must give equal keys, whatever their scale or representation. A key holds the floor
as an integer and then the fraction in pairs of digits, without trailing zeros. `19.99` takes two
bytes. Encoding and decoding a price take 9 ns each. A key cannot tell `1.0` from `1.00`, so
operators store such a column again beside the key unless its type declares a scale.

## Checking against PostgreSQL

144,359 generated calls and casts over edge values of all types ran on PostgreSQL 15 and here, once
as constants and once as columns. Of these, 3,000 were random arithmetic and comparisons on numerics
of up to 22 digits, and 3,000 were square roots. No numeric result differed. The run found two bugs
elsewhere: a date was accepted as an interval, and Java's shortest digits for a double are not
always PostgreSQL's (`1e23`, `5e-324`).

| Outcome after the fixes | Cases |
| --- | --- |
| The same type and value, or the same SQLSTATE | 142,484 |
| Refused here with `0A000` | 1,571 |
| An error in both, with different codes | 248 |
| Another value or type: the last digit of a transcendental function, or `nullif` over mixed date types | 35 |
| An error in only one of them, such as for hexadecimal floats and operators of `jsonb` | 21 |

About a thousand of the agreeing cases are kept in `postgres-cases.tsv`.

The transcendental functions stay on `StrictMath` although it differs from the C library in the last
digit. A view retracts a row by computing it again, perhaps on another machine, so the same bits
everywhere matter more.
