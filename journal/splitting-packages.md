# Splitting the five largest packages

**Problem.** Files were limited to about 500 lines and packages could form no cycle, so the tangles had moved inside packages. Five had
over 7,000 lines, and a PostgreSQL source, an archive or schemas would each have added to three of them.

| Package | Lines | Became, lowest first |
| --- | --- | --- |
| `coordinator.epochs` | 10,192 | `sources`, `pacing`, `builds`, `epochs` |
| `connectors.kafka` | 10,379 | `records`, `kafka.batch`, `kafka.client`, `kafka.gaps`, `kafka` |
| `plan` | 9,534 | `plan`, `source`, `state`, `rights`, `catalog`, `ddl` |
| `dataflow.lane` | 9,073 | `runner`, `waiting`, `upsert`, `rejections`, `lane` |
| `expression.function` | 7,262 | `kernel`, `number`, `time`, `text`, `function` |

The largest of the new ones was `plan.catalog`, with 5,055 lines, and the largest of all `dataflow.accumulator`, with 5,623.

**Method.** The classes were grouped by the names that each one's code uses. That also finds constants, which the compiler inlines and
`jdeps` therefore misses. A pass over javac's typed trees then made public just the 687 declarations that a move would have hidden. No stored
name changed.

Few edges stood in the way, and most were one static helper in the wrong class. Three needed a type of their own:

- The runners knew the whole lane through `ActiveRoutes`. It is now an interface, with one implementation, called once for a batch.
- Kafka's client knew the source only for its address, which is now a `TopicAddress`.
- `GapRule` knew a partition's buffer, and now sees only a `Fetch`.

**What failed.** The grouping missed a use of a nested type by its short name (`Coverage.Move`), and the test for cycles of packages found it.
`Principal` and `RelationStates` could not go with the rights and the states: they ask a catalog, and the catalog holds users and errors.

## The rule for cycles of classes

After the split, 21 cycles had over five classes. The largest were the JSON decoder's, with 30, and the catalog's, with 24.

| A known cycle is listed by | Fault |
| --- | --- |
| Its exact classes | Each rename, deletion or split fails the test, although it does no harm. |
| One of its classes, or its package | It may grow without end, and swallow others. |
| Its package and size | A new cycle may take the place of one that was broken. |
| **Its classes, of which it may have up to five more** | Five more classes pass unseen. |

The last was chosen, since it is the rule itself: no more than five classes may be new to a cycle. Classes go by simple names, so a move
changes nothing. Generated builders do not count, or each record with copy methods would have used up one of the five.
