# F9: a literal in front of IN was typed once

`'2024-03-01 12:00' IN (d, ts)` was false for the date 2024-03-01, although `'2024-03-01 12:00' = d` was true. The binder converted
the operand and all items to one type. PostgreSQL does that only for the items that read no column of their own query, and compares
each other item with a fresh copy of the operand.

## The whole kind

`UntypedValues` puts a literal or a parameter into 33 constructs, over every pair of columns from two families of types. That makes about
4,400 statements, each compared with PostgreSQL 15. `CASE x WHEN`, `COALESCE`, `GREATEST`, `= ANY` and row comparisons agreed. These did not:

| Case | PostgreSQL | Before |
| --- | --- | --- |
| `d IN (ts, '…')` | A lone literal is read as the operand's type. | As the common type |
| `'1' IN (i, '01')` | The two literals are compared as text. The matrix missed this, and random statements found it. | As integers |
| `'1' IN (2, true)` | Items without a common type are compared one by one. | `42804` |
| `NULLIF(d, ts)` | A date | A timestamp |
| `$1 BETWEEN i AND big` | The first bound types the parameter. | `42P08` |
| `($1, 1) IN ((d, 1), (ts, 1))` | `42P08` | The first item typed it for both. |

## Choices

- **Always write `IN` as `OR`.** That is the simplest, but it changes the plan of every such view, and a replacement keeps state only
  where plans are equal. So the list stays one test wherever one type changes nothing.
- **Change the function `nullif`.** Stored plans call it, and must take back what they stored. The binder writes a `CASE` instead. No function changed.
- **Refuse `$1 IN (i, big)`,** as PostgreSQL does. It has always worked here and loses nothing, so it stays.

A wrong guess was that a literal can always be lifted into a parameter for the plan cache. A parameter has one type, and a literal in front
of `IN` or `BETWEEN` may have several. Such a literal is no longer lifted, so plain-text queries that differ in it do not share a plan.
