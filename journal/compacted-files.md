# Telling a compaction from new rows

## The problem

A compaction writes its output before it deletes its inputs. [The first design](parquet-files.md) could not tell that from new rows, and counted both. Files whose ranges overlap are ordinary, and must still be read.

| Option | Why not, or why |
| --- | --- |
| Footers alone: some files' rows add up to the new one's, and their ranges end where it does | Subsets are many, files of equal size match by chance, and an output in several parts matches nothing. |
| A stored sample of each file's rows | A first backfill would decode everything twice, and files that 0.6.0 has listed have none. |
| **Footers clear most files, and a sample of the others is looked for in the listed ones** | Chosen. Only refusals are stored. |

## The rule

A new file is refused if other files, old or new, have all its rows. It stays refused until each listed one of them is skipped.

1. A file with an id or time beyond all others' is new. That is the usual case, and costs nothing.
2. The other new files of a look are searched for together. Up to about 16,000 rows of each are taken, and 130,000 of all, by a hash, so neither order nor encoding matters. The hash takes the source's columns, and up to 16 other flat fields that these files and the nearest 256 all have.
3. The files that they overlap are read, each once, if they have at most eight times their rows, or are 16 with 2 million. If they have more, it takes one witness: a row that the new file has, of 32 from each of the nearest 256. The search ends when 256 files, or that many rows, have brought nothing.
4. A file is refused if the others have each row of its sample, and most of them just as often. Mere presence would refuse every file of a narrow table, such as one of shops alone.
5. The list gets a note of the listed files that it repeats. That is a void entry without rows, so the stored format is 0.6.0's.

The files that 0.6.0 has listed are judged [once](bugs/N218-listed-compaction-counts-twice.md), as in a first look.

A first view must not wait for its files to be read twice. So before it, if the new files have over 2 million rows, and in a look of over 1,000 files, only 32 are examined, which have room for an id or a time: the largest whose ranges all end just where a smaller file's do, and the smallest that share one end with another. If one of those is refused, the largest 1,000 follow.

Speeds were not measured. The leader reads a file in doubt once or twice more, and in step 3 whatever it overlaps.

## What the first rule got wrong

A model that tested it found seven holes, with three causes.

| It did this | So | Now |
| --- | --- | --- |
| Chose the files to read by guesses: those with a witness, and of new ones only the smaller | An input that it left out cleared the output (N214, N211). | A witness only starts the search, and all files are judged alike. |
| Judged anew from what was there | Skipping or losing an input cleared the output (N213, N216). | The verdict is in the list. |
| Knew a row only by its declared columns, and not by its place in the log | New orders were refused (N212), and the advice made rows late (N210). | It hashes more fields, and refuses what would be late. |

Hashing all of a file's fields was the simpler fix of N212. But compactions add fields, such as a file's name, and would then pass.

## What it misses

- A rewrite that adds or changes rows, also in an undeclared field that its inputs have.
- A compaction of a few files among many, in a narrow table whose rows recur in the others. Three new copies of the same rows look like that too.
- A small part of inputs with over 2 million rows, if it has no witness.
- Before the first view of over 2 million rows: files without an id or a time.

And a small file is still refused if all its rows, in all their fields, stand once in others.
