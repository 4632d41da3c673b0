# N215: the advice to widen an added column failed

**Found** by [the tester of history](../runs/tested-history.md), a model. A file was refused for a large value, and the widening got the same error.

**Cause.** Since N37's fix it builds the views again, and a build needed a look that refused no file.

**Fix.** Views that a widening builds again need only the files that are listed, as their old versions did. The refused one follows once the column is wider.

**Test.** `RewrittenFilesTest#anAddedColumnIsWidenedForTheFileThatIsRefusedForIt`.
