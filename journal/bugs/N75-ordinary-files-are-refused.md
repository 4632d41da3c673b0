# N75: ordinary Parquet files were refused

Found by a model that tested release 0.6.0's history, with files of polars, fastparquet, pyarrow and DuckDB.

| What | Cause | Fix | Test |
| --- | --- | --- | --- |
| Polars' files were damaged | It leaves pages with a NaN out of its bounds, and miscounts NULLs. | Its files are held to neither. | `ParquetFilesTest#whatPolarsStatesWronglyIsNoDamage` |
| So was fastparquet's LZ4 | It writes a bare block under the name that Hadoop frames. | The first four bytes tell them apart. | `PageCompressionTest` |
| So was a file in `city=München/` | Without a locale, the JVM takes names for ASCII. | The launcher sets one. | `RewrittenFilesTest#aFolderMayHaveAnUmlautOnNodesWithoutALocale` |

**Left.** A file of 40 to 120 columns in large plain pages still needs more than a node of 1 GiB gives its readers, which hold a page of each column. The error says so.
