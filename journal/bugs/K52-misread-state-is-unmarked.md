# K52: what 0.4.0 misread stayed in its views, unmarked

**Found by** the fixer of R5 to R14.

**How it showed.** Under 0.4.0, a Protobuf number that was used again put 15 into a sum of 5. The upgrade kept the 15, and so did `CREATE OR REPLACE` with the same text.

**Cause.** The fixes of the decoders change no stored row, and the catalog does not say which schemas a view has counted.

**Fix.** The registry does. The leader asks it once for each source of an earlier release. `OldReadings` works out which field filled each column then and which does now, for every version.
Only the columns that differ are marked, in the operators that read them. A source notes in the catalog that this has been done, so it survives a failover and a backup.

| Option | Verdict |
| --- | --- |
| Mark every view over Avro or Protobuf | Nearly all of them are right. |
| Serve nothing until the registry has answered | Its outage would stop the whole cluster. |
| Mark when it answers | Chosen. Until then the views are served as 0.4.0 served them. |
| Mark every renamed field, and every float in a `float8` or `numeric` | Both are ordinary, and were nearly always read rightly. |

**Test.** `OldReadingsTest` and `DefectsTest` cover the new classes, and so could not be run before them. A script that upgrades a real cluster of 0.4.0 showed the wrong sum before the fix, and the mark and the repair after it.

**Defaults and imports** came later. `OldDefinitions` links each Protobuf schema as 0.4.0 did and as today, and compares the fields in depth. So an escape such as `\n`, or two imports that agree in what a column uses, mark nothing.

**Widened added columns** were thought to leave no trace. But a widening replaces all of a source's views, so the state that it kept is older than each of them. `WidenedColumns` marks such state if it reads an added column
of a type that another widens to. `WidenedColumnsTest` was seen to fail first. On a real cluster of 0.4.0, a sum of 5 was marked, and its replacement gave 5,000,000,005.

**Tried and undone: large floats.** We marked each `float8` and `numeric` that a `float` fills, as integers are. On a real cluster of 0.4.0, a view whose only value was 1.5 then failed too.
The schema does not show a value's size, and a sum does not show its terms. So every such view would fail after the upgrade, for a difference that only values above 2²⁴ have, and that is below the float's own precision.

**Cost.** A column is marked even if the source never read a record of the version at fault. So is an added column that was never widened, if its state has outlived a replacement and no older view shows that.

**What is left.** Each of these leaves the same catalog and registry as a view that is right.

| Spoiled | Right |
| --- | --- |
| A source had a column from the start, and a field was renamed to it later, or the registry stalled. | The rename came first. |
| A float above 2²⁴ went into a `float8` or `numeric`. | All were smaller. |
| A padded `varchar` was widened. | It always had that type. |

`testing/known-bugs/upgrade/large-float-stays-rounded.py` shows the second. `payload-column-keeps-the-whole-row.py` beside it shows a view that [R103](R103-payload-column-took-the-wrapper.md) spoiled, which is not marked either.

Pins from before the mark are not covered.
