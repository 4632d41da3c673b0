# Q12: a stream from a pin read an index that was half built then

**Found by** the review of 14958fd2.

**How it showed.** It sent 39 rows, or 1, for 20.

**Cause.** Today's plan was taken to suit the pin if its indexes were in that catalog at all, also as builds.

**Fix.** A plan suits an epoch only if that has the same published indexes.

**Test.** `FollowedTest`.
