# Which constants of a text become parameters

**Problem.** Queries that arrive as plain text share a cached plan only if the constants in which they differ are *lifted* out as
parameters. At first only a constant right after a comparison was. So `= 'store-' || 17` and `substr(…, 17, 2)` were parsed and planned for
each query, and ran at 0.06 to 0.14 of PostgreSQL's rate.

**Today.** The lexer finds every constant that a parameter can stand for. Texts that are equal without those constants form a family. A
constant becomes a parameter if it is compared with, or once two of the family's texts have differed in it.

## Options

| option | verdict |
| --- | --- |
| Lift the whole operand of a comparison. | Not built. It misses the select list, a comparison's left side and function calls that are conditions. |
| Lift everything. | Not built. `SELECT a / 4 … GROUP BY a / 4` would no longer bind, and `LIKE` patterns, divisors and units could not be folded or proved safe. |
| **Lift what varies.** | A family is planned at most once more for each of its constants. Constants that never change are as good as before. |

Constants in `GROUP BY`, `ORDER BY`, `DISTINCT ON` and row counts stay unless they are compared with, because there a parameter would silently mean something else than a position.
In a query with `OVER`, whole numbers up to 100 stay too and nothing is lifted before it varies, since only a constant can limit a ranking.
Anywhere else a parameter means the same or does not bind, and then the text runs as written. The test that compares with PostgreSQL runs each of its queries with all constants lifted too.

One run of `bench queries --engine-cores 8 --keys 400000 --events 2000000 --seconds 2` on a quiet machine, with every answer equal to PostgreSQL's: `storefront` as plain text
reached 62,000 a second against 27,000 with 64 clients, while its code was still cold, and 140,000 against 21,000 with 192.

A varying constant where the grammar needs one, such as a type's length, makes its whole family run as written until the cache forgets it.
