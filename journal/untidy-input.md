# CSV and JSON as people write them

**Problem.** `COPY` followed PostgreSQL, which trusts the file. But files as spreadsheets and people save them have titles, reordered
headers and byte-order marks, and some of those loaded wrong rows with no error.

**Today.** An untidy file either gives the same rows as a clean one, or fails with an error that names the cause. `COPY` never guesses a
delimiter, a column order or a date format. The exceptions are valid data that only a person can tell from a mistake.

## What was tried

Two small CSV samples were written again in 119 ways, such as spreadsheets save them, and loaded with `\copy … CSV HEADER`.

| | before | after |
| --- | --- | --- |
| the clean result | 48 | 55 |
| other rows, with no error | 9 | 5 |

The bad cases were in a table of only text columns, where no type catches a mistake: a header in another order filled the
wrong columns, and a title above the header made the header a row. A byte-order mark without a header went into the first value.

| case | options | choice |
| --- | --- | --- |
| Header in another order | Map by name; refuse | Refuse. Mapping would load the same statement and file differently from PostgreSQL, in silence. |
| Another delimiter | Detect it; suggest it | Suggest. A guess that is wrong loads wrong rows. |
| `01/03/2024` | Month first, as PostgreSQL's default; refuse | Refuse, and say why. Dates that name their month are read. |
| A row that equals the columns' names | Skip; refuse | Refuse, in the first ten rows. `HEADER false` says that it is data. |

The five that remain are valid data that only a person can tell from a mistake: a row of totals, rows of only delimiters
(which is how `COPY TO` writes NULLs), and spaces around text.

Of 52 variants of a JSON event, none is misread. The reader now also skips a byte-order mark. `12000.0` in an integer column
was first kept an error. It is now read, since JSON has one kind of number and PostgreSQL's cast from `jsonb` takes it.
Those variants had no [wrappers](wrapped-events.md), which were misread.
