# R171: skipped rows were served after the statement had returned

A model that tested changing files saw it in one of six tries. After `ALTER SOURCE … SET (skip_files = …)`, the views had the rows until the source's next look, and a replacement in that time did nothing. While the store was away, that look never came.

**Cause.** Only a look revised the list, although striking a file needs no store.

**Fix.** The leader completes each change of the catalog before it logs it: where a source's options have changed, the skipped files are struck and the views marked in the same record. A second record right behind the first would have left a change of leader between them.

**Test.** `RewrittenFilesTest#noSkippedRowIsServedOnceTheStatementHasReturned`, in which no look can succeed.
