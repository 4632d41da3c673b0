# K42: an old producer's values were read by a source's new option

**Found by** a review of the conditions in the guarantees.

**How it showed.** After a change to microseconds, milliseconds of 1965 became the end of 1969. After one to base64, `deadbeef` became six bytes.

**Cause.** The live reader doubted only the numbers that a former unit put between 1980 and 2100.

**Fix.** While a former value is listed, it also rejects times from 1900 on that a smaller unit moves to around 1970, and strings that plainly have a former encoding.

**Tried and undone.** We also rejected short strings such as `beef` after a change from hexadecimal to base64. A tester then lost 8 of 1,001 valid events after a clean change, which is worse.

**What cannot be seen.** A source of base64 with no former mode gets `beef`. That is three bytes from its usual producer, or two from one that has changed first. Likewise, a count that gives a time in 1970 is either that time, or a later one in another unit,
if the column's own unit says to trust it. To doubt those would reject ordinary input. After a change to `'text'`, the same goes for every short word. That stays a known issue.

**Test.** `old-producer-after-a-changed-option.case`.
