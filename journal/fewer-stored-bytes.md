# Operators that store fewer keys and bytes

**Problem.** On Nexmark's joins and rankings, Tidemark was barely ahead of Flink, at [1.03 to 2.52 times](flink-peer.md) its events per CPU
second. Whatever an operator stores is put, logged and compacted by three replicas, and an ordered key costs several times as much as a
hashed one.

**Today.** Where its input only grows, an operator keeps only the rows that can still matter, and packs many of them into one value.
[Cheaper joins](cheaper-joins.md) and [ranking in place](ranking-in-place.md) later did the same for input that can be retracted.

## The choices

| operator | before | now | commit |
| --- | --- | --- | --- |
| Top-N over a stream | All input | Only the leaders | 37e5b8a |
| The same, before the exchange | Every row was encoded and sent | `TopNPrefilter` drops rows that are already beaten, by one word of their sort key. It stands aside while it drops under 15%. | 63e56cf |
| Top-N over groups that only climb | All groups again, in rank order | Only the leaders, since a group comes again when it changes (`MonotoneRanking`) | 63e56cf |
| A short top-N as a view's result | Lists, and a table of their rows | The lists are the table | 63e56cf |
| A join's side that only appends | An ordered key for each row of a large key | `AppendOnlySide`: one hashed value for the newest rows, and chunks of 4 KiB | 63e56cf, 94f0e73 |
| Distinct integers of a large group | A key for each value | A key for each block of 16,384 neighbours, as a list or a bitmap | 63e56cf |
| Sets of up to four values | A hash table | A search | cd99c6d |
| A view that only appends | A key for each row | LZ4 chunks of up to 32 rows | c2d0a70, 14da6ed |
| Common text functions | A string for each row | Bytes | 94f0e73 |

## What was measured

The figures are thousands of events per CPU second over 5 million Nexmark events, one run each. The changes' separate timings were not kept, apart from the first:
keeping only the leaders took q7 from 142 to 301, q9 from 53 to 91, q18 from 117 to 209 and q19 from 114 to 122.

| commit | q4 | q5 | q6 | q7 | q8 | q9 | q11 | q15 | q16 | q17 | q18 | q19 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4517b0c, 8 cores | 254 | 230 | 194 | 312 | 41 | 59 | 389 | 416 | 163 | 417 | 160 | 118 |
| 66a1fa1, 4 cores | 411 | 633 | 843 | 1,667 | 145 | 252 | 853 | 1,106 | 763 | 1,667 | 628 | 337 |

This overstates the operators' share. The second row also has faster JSON and a warmer cluster: q17, a plain aggregate, gained as much
as most. The ratios to Flink are the better measure, and their mean went from 1.67 to 2.94, with a longer warm-up on both sides.

## What they cost

- A log cannot look a row up, so equal rows pile up in it. Each time a key's chunks double, up to 256 of them, they are merged if that saves a quarter.
- A change on the other side reads all of its key's chunks.
- Integers that lie far apart get a block each, and gain nothing.
- Chunked rows have no key of their own, so a read expands whole chunks.
