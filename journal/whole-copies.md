# Copies that mean what the original does

Testers found two copies that were wrong in silence: [half an export](runs/tested-files.md), and [a dump without its time zone](runs/tested-teams-tools.md).

## Exports

A gateway that died during `COPY TO` left one part, and `COPY FROM` loaded it as all rows.

| Option | Verdict |
| --- | --- |
| Ask for `_SUCCESS` | DuckDB and pyarrow write none, and it stays when a part is lost. |
| Write to a hidden folder, and move | S3 has no move, and copying part by part has the same gap. |
| Each part's footer names its export, and the last has the count | The first plan. But a folder whose only part is lost has no footer left, and each look would read footers. |
| Names alone: `part-00000.tidemark.parquet`, and last `_tidemark_parts_N` | Chosen. One listing shows a dead export, a lost part and most mixtures, at any depth. |

A source holds an export's parts back until they are all there, so it no longer counts those of a failed one, which are deleted again. A part that it has counted may go later, like any file. Renaming the parts, or naming one in the URL, reads them without the check. Two exports with the same number of parts can still be mixed by hand.

## Dumps

A definition takes these from its session:

| Setting | What depended on it | Now |
| --- | --- | --- |
| `TimeZone`, for constants | Views, functions after `RETURN`, and computed defaults. Also those written in UTC, if the copy was made elsewhere. | They are shown with an offset. The text is bound again to learn which strings are times. |
| `TimeZone`, for computing | A materialized view, with all plain views and functions below it | `SHOW CREATE` writes the option `time_zone`, and a dump has `set_config`. |
| The caller's zone | A function with a quoted body. A dump shows it after `RETURN`, which froze its constants. | They are cast from text. |
| `search_path` | `SHOW CREATE` assumed `public`, and did not look into quoted bodies. A later function could capture a built-in call. | All names are qualified. |
| `DateStyle`, `IntervalStyle` | They are fixed here, and `01/02/2026` is refused. But PostgreSQL can read `-1 day 2 hours` otherwise. | Such constants are shown in the form that all styles read alike. |

PostgreSQL has no zone for a materialized view. Writing `AT TIME ZONE` into the text was the obvious way, but it cannot reach a plain view below, a cast that `UNION` implies over `*`, or `ts::text`. So the query gets a condition that sets the zone. PostgreSQL tests it before all else, and undoes it at the end of `REFRESH`. A time that a view turns into text still follows the `DateStyle` of whoever refreshes it, as in PostgreSQL's own dumps.

Storing the findings with each definition would have left out those of earlier releases. A text that no longer binds, and has a string, gets words that make its dump fail.
