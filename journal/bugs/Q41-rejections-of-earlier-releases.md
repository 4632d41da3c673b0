# Q41: an upsert that an earlier release rejected leaves its row outdated

This is how it stood in release 0.3.0. Since then, [the upgrade judges such state](../judging-old-state.md).

**Found by** a tester, as a lead. It is open.

**How it showed.** Release 0.2.0 rejected an update that changed a description. After the upgrade the older row was still served, and the
key's next update, with Debezium's placeholder, took the old description from it. The same rejection after the upgrade gives `55000`.

**Cause.** Since [K13](K13-outdated-large-value.md), a rejected record marks its key's row. Earlier releases left no mark. Their
rejected events have no key, and the oldest are deleted.

**Tried in vain.** The source was held for the epoch that lists its stored rejections, and each partition that had any got a hole without an end,
as after retention. On a real upgrade, the placeholder then gave `55000`. But so it did after one junk record that had no key, for a
description that was right. Such a source's views would fail for every large value that is left out, until a new snapshot. The outdated row itself
was still served. So the change was undone.

Fetching the rejected offsets from Kafka again would give their keys, for as long as both the offsets and the records are kept. That was not built.

**Test.** The expected failure `upgrade/old-rejection-leaves-outdated-value.py`.
