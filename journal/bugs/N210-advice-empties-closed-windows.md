# N210: the advice for a compaction emptied closed windows

**Found** by [the tester of history](../runs/tested-history.md), a model. Under a watermark, skipping the old files and replacing the view took it from two closed windows to none.

**Cause.** Skipped files lose their rows, but the watermark that they raised stays, so all rows of their stand-in were late.

**Fix.** Under a watermark the errors advise against it, and a new file is refused if it repeats a skipped one that was read, or overlaps its times. So the replacement fails. Lowering the watermark would reopen windows that sinks have sent.

**Test.** `RewrittenFilesTest#noFileTakesThePlaceOfOthersWhoseWatermarkMakesItsRowsLate`.

**Cost.** A corrected file for a skipped one needs `distinct_files` or a new source.

**Left.** A rewrite that was read before its inputs are skipped is not refused.
