# N93: a file that was uploaded again dropped out of backfills

**Found by** a tester of release 0.6.0 against outside systems.

**How it showed.** The same bytes got another ETag. The source showed no error, new views failed, and one with `history = 'available'` had none of the file's rows. A mistyped prefix, or `*.parquet`, gave an empty view in silence.

**Cause.** The survey took a file with the same size and footer for the known one, but kept the old ETag, by which readers go.

**Fix.** An equal footer proves nothing, since a corrected value may leave it as it is. `RepeatedUploads` reads the file, and takes the new ETag if the old one is the MD5 of these bytes, whole or in parts of a usual size. Otherwise the file is refused by name. A URL with `*` that finds nothing is refused. An empty prefix may be waiting for its first file, so only `error` says that it has none.

**Test.** `RepeatedUploadsTest`. `FilesTest.aLargeFileThatIsWrittenAgainIsNamedAndEachAdvisedWayGoesOn` takes each of the three advised ways.

**Cost.** The leader reads such a file through, and finds no new ones meanwhile. In a folder, or under an ETag that is no MD5, a large file that is only touched is refused, and the source counts as stale until the user acts.
