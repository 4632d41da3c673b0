# K42: an old producer's values were read by a source's new option

**Found by** a review of the conditions in the guarantees.

**How it showed.** After a change to microseconds, milliseconds of 1965 became the end of 1969. After one to base64, `deadbeef` became six bytes.

**Cause.** The live reader doubted only the numbers that a former unit put between 1980 and 2100.

**Fix.** While a former value is listed, it also rejects times from 1900 on that a smaller unit moves to around 1970, and strings that plainly have a former encoding.

**What cannot be seen.** `beef` is two bytes from a producer that still writes hexadecimal, and three from one that has changed to base64. The records are the same. So are those of a producer that changes first. That stays a known issue.

**Test.** `old-producer-after-a-changed-option.case`.
