# C3: rows that failed with different messages filled the coordinators' log

**Found by** the review of 14958fd2.

**How it showed.** 5,000 values beyond an integer put 5,000 causes into every commit record, until the coordinators ran out of
memory.

**Cause.** Only confined errors were bounded, and only messages with a colon lost their value.

**Fix.** Each operator has at most four causes for each code, and a lane bounds what it reports too. A retraction whose cause is
not listed is taken from the others, so the total stays exact, also for what earlier releases counted.

**Test.** `ErrorCountsTest`.

**Cost.** With more than four causes, the message may quote a row that has since gone.
