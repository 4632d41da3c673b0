# R130: files that had ended kept a union's windows open

A view with `EMIT ON WINDOW CLOSE` over old files and a topic closed no window after the files' last time, with no error.

**Cause.** A view closes by the least of its sources' watermarks, and nothing says that no more files will come.

| Option | Why not, or why |
| --- | --- |
| A quiet source of files follows the other sources | With `idle_after` of a minute, each row of a daily file would be late. That turns a wait into lost rows. |
| The same, only if `idle_after` is given | Users give it so that 64 partitions do not hold each other back, and would lose their next files. |
| **The user says that it is finished** | Chosen. Only the user knows. |

**Fix.** `ALTER SOURCE s SET (finished = 'true')`. Once a look that began after that is whole, and all its files are read, the watermark goes to the year 9999. Rows of later files are late, and are listed as such.

**Test.** `FilesTest#finishedFilesKeepNoWindowOfAnotherSourceOpen`.

**Cost.** It is a new option, and cannot be taken back, since a watermark never falls.

**Left.** Without that statement the windows stay open: a source whose next file is a day late looks just the same.
