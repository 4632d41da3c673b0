# Time zone rules that ship with the product

**The problem.** Named zones had the JDK's rules. An update of the JDK changed the protocol version, so the whole cluster had to stop, and it
failed the views in the zones that had changed ([V24](bugs/V24-new-zone-rules.md)).

We compared each candidate's offsets, at every change up to 2200, with those of 2026a in the JDK that stored our clusters.

| Option | Zones that differ | Why, or why not |
| --- | --- | --- |
| A copy of that JDK's file | 0 | Its offsets are wrong from 2026 on for Vancouver, Edmonton, Winnipeg and Casablanca, and nobody keeps it for us. |
| ThreeTen-Backport 1.7.5, with 2026e of the fork `gtz`, 0.5 MB | 132 | The fork has other history before 1970. Views in Amsterdam, Oslo or Stockholm would fail for nothing. Version 1.7.3 differs in 114. |
| ICU 79.1, with 2026e, 15 MB | 26 | Chosen. Eleven have new rules from 2026 on, nine have other history, and six are `SystemV` names. Loading its list takes 60 ms, once. |
| Rules in the cluster's log, changed on command | 0 | It would spare the full stop for new rules. But every place that reads or prints a time would need the catalog. Not built. |

ICU's rules are converted to `java.time`'s once for each zone, so the code that computes with them is unchanged. We did not register them as
`java.time`'s provider: that takes an option for every JVM, and would hide the JDK's rules, which the upgrade needs.

**State of earlier releases.**

- Release 0.3.0 noted a checksum of each zone's offsets. An unchanged zone has the same checksum now.
- For a zone that is no constant it noted only the version. A `CASE` among constants is now judged by those zones, against the JDK's rules if
  they have the noted version. We first missed this, and an existing test of the upgrade showed the needless mark.
- Releases 0.1.0 and 0.2.0 noted nothing, which was safe while the JDK stayed. Now the upgrade itself changes the rules, so it marks their
  operators where the JDK's rules differ from ours.
- We first left views that only add rows unmarked, since they take nothing back. But one that counted by Vancouver's days then had two events of
  the same instant in different days. The upgrade now marks those of any release.
- Dublin, Tehran and Bogota each differed in one change, in 1925, 1979 and 1992, and all their views failed for it. Those three changes keep their old days.
- A text can name its zone, and a view that cast one showed a count of -1. Marking every cast of text to `timestamptz` would fail most views over
  JSON. So the parser notes a time that may have shifted, and the lane doubts the operator at work, if an earlier release filled it. Those operators
  join the list for costly rows, which spares a new stored format. The JSON decoder casts for views too, so it leaves such texts to them.

**Limits.** A view keeps the old times of such texts until one comes or goes (V51). Finding them sooner takes a scan of its inputs, which we did not build.
A view fails even if none of its rows lies in the period that has changed. One with zones from a column
fails at any new version. A release with new rules needs a full stop.
