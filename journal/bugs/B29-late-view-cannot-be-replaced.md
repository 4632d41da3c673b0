# B29: a view that started late could not be replaced while its source rejected events

**Found by** a tester of the fixes to the decoders.

**How it showed.** A source of 64 partitions rejected 2% of its events. Each replacement of a view that had started after retention
failed with `55000`, "would lack events", though nothing had changed.

**Cause.** The [audit](K14-replay-judges-anew.md) took its start from the last committed list of rejections, and its first tally
from the list after the epochs in flight. A span that had grown across the start in between was left out whole, while the replay
booked its newer rejections.

**Fix.** The first tally is the newer list's total, less what lay before the start in the list that the replay was planned from.
Joining spans changes neither.

**Test.** `ReplayAuditTest`.

**Cost.** None in formats. In a partition where a replay starts beyond what its source has read, the tally still goes by the newer
list's spans. By reading, that can refuse a move to a trailing source once, if the source passes the start in the very epochs that are
in flight when the replay is planned. It was not reproduced.
