# F8: a file that COPY misread loaded as fewer rows

**How it showed.** `TRUNCATE` and `\copy … HEADER` of a UTF-16 file committed an empty table.

**Cause.** psql sends each line only up to its first NUL, so three bytes arrived. They were skipped as the header, whose encoding
nothing checked.

**Fix.** Every line is checked against the encoding, and a byte-order mark must agree with it. That alone would have missed the
rest of this table, which PostgreSQL loads in silence.

| File | It loaded as | Now refused because |
| --- | --- | --- |
| UTF-16LE without a mark, one line of JSON, or unknown line ends | No rows | A header without rows must fit the columns. |
| JSON whose commas happen to fit the columns | No rows, or all but the first | A header cannot begin as a JSON object does. |
| UTF-16BE without a mark, or what a failed export leaves | No rows | `HEADER` needs a line. |
| Two lines with an inch mark, as in `12" pipe` | One row for both, and all between them | A value that spans lines must be wholly quoted. |
| `Last Name,First Name` over `first_name, last_name` | Swapped columns | The check of the order ignores spaces, hyphens and underscores. |

`ENCODING` uses the JDK's decoders before lines are split, since the second byte of a character in `SJIS` can be a backslash. Each
character of one or two bytes was compared with PostgreSQL 15 in all 30 encodings. None differed, and one of `UHC` is refused.
Trusting the encoders' errors was wrong: `SJIS` writes `¥` as a backslash, after values have been escaped, so `¥100` was read back as `@`.
`COPY TO` now decodes each line again, and refuses one that differs.

**Left.** If a NUL in a value makes psql join two lines that still have the right number of fields, the server cannot tell. Nor can it
tell a row of totals from data, or a first row from the header that `HEADER` declares.

**Test.** `CopyFormatTest`.
