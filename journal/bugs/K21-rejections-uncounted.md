# K21: rejected events went uncounted

**Found by** a tester of sources and offsets.

**How it showed.** A source that was made in one transaction with its view counted none. Nor were those recorded that lay before
the start of a source's first view.

**Cause.** The count went by name, and the hidden source had none. The live reader jumped to the first view's start.

**Fix.** The count goes by id. The live reader skips only what the log no longer has.

**Test.** `rejections-of-first-readers.case`.

**Cost.** A replacement that moves a late view to a new source waits until that source has read its history.
