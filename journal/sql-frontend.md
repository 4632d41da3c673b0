# The SQL front end

**Problem.** Answers, types, column names and error codes must be PostgreSQL's. About 3,500 queries a second arrive as plain text, on a
budget of 8 cores for everything.

**Today.** Tidemark has its own binder and optimiser behind an ANTLR parser, and does not use Calcite. A plain-text query finds its cached
plan by a fingerprint, which is its text without [the constants that vary](lifting-constants.md).

All figures are for Marrowgate's `seller_dashboard` (a join, a filter, a sort and a limit) on one
thread of a 32-core virtual machine. It was busy, with a load average of about 24. They come
from a plain timing loop, not JMH, and ranges cover the last four of six rounds.

## Own binder or Calcite
| | Calcite 1.42.0 | ANTLR and our own binder |
| --- | --- | --- |
| first statement in a new JVM | 2,490 ms | 500 ms |
| parse, bind and optimise, warm | 302 to 435 µs | 36 to 51 µs |
| `sum(integer)`, `sum(bigint)`, `avg(integer)` | integer, bigint, integer | bigint, numeric, numeric, as in PostgreSQL |
| `a/2::numeric` | the Babel parser casts the quotient | casts the 2, as in PostgreSQL |
| libraries | 47 jars and 29 MB with Babel | ANTLR's runtime and Guava |

The Calcite trial was a throwaway program: its parser, validator and converter, then three rules in
a `HepPlanner`. It was never a whole front end and is not committed. Its type system can be
replaced, but the parser, the overload rules, the column names and the error codes would all have
had to be replaced too, which leaves only its rewrites. So the binder is our own. The price is that
we wrote decorrelation ourselves and have no cost-based join order.

## Column ids, not positions
`Rel` names columns by position, which suits operators but makes each rewrite renumber everything
above it. The binder builds a second tree, `LogicalNode`, whose columns keep one id. A condition then moves
unchanged, a correlation is a column that no input supplies, and pruning happens once, when ids
become positions.

## Subqueries
Pulling correlated equalities up into a join covers the common forms, but not
`(SELECT count(*) FROM u WHERE u.b < t.a)`. We join the subquery with the distinct outer values and
push that join down, with two short cuts so that the common forms scan the outer query once: the top
conditions of `EXISTS` and `IN` become a semi or anti join's own, and equated inner values stand in
for the outer ones. The general form copies the outer plan, so plans grow quickly with nesting, and
their size is limited: 5 of 30,000 random queries, nested three deep, passed 2,000 operators and
were refused. All the others gave PostgreSQL's answer.

## The fingerprint
| path for a plain-text query | time | of one core at 3,500 a second |
| --- | --- | --- |
| parse only | 15 to 32 µs | 5 to 11% |
| parse, bind and optimise | 36 to 51 µs | 13 to 18% |
| fingerprint and a hash look-up | 1.3 to 1.5 µs | 0.5% |

A cache hit also saves preparing the query's operators, which these figures leave out. The lexer is hand-written and feeds both ANTLR and
the fingerprint, so they cannot disagree about where a string or a comment ends. At first only constants on the right of a comparison were
lifted, and [more are now](lifting-constants.md). Some templates still do not bind: `SELECT a = 1 … GROUP BY a = 1` gets two different
parameters. The original text runs then.

## What went wrong
- We guessed that limiting brackets and rule depth would bound the parser. It did not: ANTLR reads
  ahead through all of `((SELECT …))` before it enters any rule, and caches a state for each step.
  200,000 `NOT`s in there took 11 s, left 958 MB behind and overflowed the stack, and as many minus
  signs then exhausted a 2 GB heap. Ordinary queries grew the cache too, to 47 MB after 20,000 random
  ones. `BoundedParser` limits the look-ahead and drops the cache at 10,000 states; those two
  statements are now refused in about 0.1 s.
- The random queries that we compare with PostgreSQL missed the one crash in the binder,
  `SELECT DISTINCT a + 1 … ORDER BY a + 1`. The written list of cases found it. They also missed
  that an equated inner value cannot stand in for an outer one of another scale, since all their
  columns are integers.
