# B28: a nearly full disk refuses a short DELETE of wide rows

**Found by.** A tester of the fixes to the cluster and to storage.

**How it showed.** A `DELETE` of 60 rows of 96 kB got `53000`, whose message says that such a `DELETE` still works. One of 2 rows did.

**Cause.** Not proven. By its bytes it is a large write, and those are refused on a full disk.

**Fix.** None yet.
