# Telling a compaction from new rows

## The problem

A compaction writes its output before it deletes its inputs. [The first design](parquet-files.md) could not tell that from new rows, and counted both. Files whose ranges overlap are ordinary, and must still be read.

| Option | Why not, or why |
| --- | --- |
| Footers alone: some files' rows add up to the new one's, and their ranges end where it does | Subsets are many, files of equal size match by chance, and an output in several parts matches nothing. |
| A stored sample of each file's rows | A first backfill would decode everything twice, and files that 0.6.0 has listed have none. |
| **Footers clear most files, and a sample of the others is looked for in the listed ones** | Chosen. Nothing is stored. |

## The rule

1. A file with an id or time beyond all others' is new. That is the usual case, and costs nothing.
2. Otherwise about 16,000 of its rows are taken, by a hash of the source's columns, so neither order nor encoding matters.
3. The files that it overlaps are read if they have at most eight times its rows. If they have more, eight rows of each of the nearest 256 are fetched, and only those files are read of which it has one.
4. It is refused if they have each row of the sample, and most of them just as often. Mere presence would refuse every file of a narrow table, such as one of shops alone.

A first view must not wait for its files to be read twice. So before it, if the new files have over 2 million rows, and in a look of over 1,000 files, only 16 are examined: the largest whose ranges all end just where a smaller file's do, and have room for an id or a time.

Speeds were not measured. The leader reads a file in doubt once more, and in step 3 up to eight times as much.

## What it misses

- A rewrite that adds or changes rows.
- A compaction of a few files among many, in a narrow table whose rows recur in the others.
- A small part of a much larger input, if it has none of that file's eight rows.
- Before the first view of over 2 million rows: outputs in several parts, and files without an id or a time.
