# Bugs

Each page says how a bug was found, its cause and its fix, what was tried in vain, and what is left. The open ones are the
[known issues](../../docs/known-issues.md). The testers and reviews that the pages name were models.

## Lost data

- [L1: a load into a table that another session made meanwhile was lost](L1-load-into-table-made-meanwhile.md)
- [L2: a transaction that rebuilt a table dropped others' confirmed writes](L2-rebuild-loses-write.md)
- [L3: a transaction's DROP or RENAME hit another table](L3-ddl-by-name.md)
- [L4: a sole coordinator with an old disk turned epochs back](L4-sole-coordinator-old-disk.md)
- [L5: coordinators with old disks mixed two histories](L5-mixed-histories.md)
- [L31: a note that could not be saved counted as kept](L31-failed-note.md)
- [L6: `--lost-coordinators` applied at every start](L6-stale-lost-coordinators.md)
- [L7: suspending a view threw its totals away](L7-suspension-loses-totals.md)
- [L8: a transfer that met a flipped bit cost the sender its sound rows](L8-transfer-from-damaged-segment.md)
- [L9: a restore came up as an empty cluster](L9-restore-comes-up-empty.md)
- [L10: an interrupted growth left one coordinator](L10-interrupted-growth.md)
- [L11: ALTER SOURCE SET undid another session's change](L11-alter-source-lost-update.md)
- [L12: COPY FROM stored a column's default where the data said NULL](L12-copy-null-default.md)
- [L13: a write landed in a table that had lost its name](L13-write-to-renamed-table.md)
- [L14: two transactions read a row and both overwrote it with an upsert](L14-upsert-loses-update.md)
- [L15: a transaction archived a table, and truncated rows that it had not seen](L15-truncate-after-copy.md)
- [L16: two transactions wrote one row and both committed](L16-conflict-by-value.md)
- [L17: a long UPDATE passed over a row whose key another row had taken](L17-long-update-key-reused.md)
- [L18: a write that had ended with 40003 landed after the client's check](L18-abandoned-write-lands.md)
- [L19: a commit was confirmed on one machine's disk](L19-commit-on-one-machine.md)
- [L20: ALTER TABLE IF EXISTS never added its column](L20-alter-if-exists.md)
- [L21: two clusters of release 0.1.0 mixed after the upgrade](L21-upgraded-clusters-mix.md)
- [L22: a replacement that moved a view to another source of its topic lost its totals](L22-replacement-onto-other-source.md)
- [L23: a script with `history = 'discard'` discarded again](L23-discard-script-discards-again.md)
- [L24: RESUME beside a RENAME acted on the wrong source](L24-resume-by-name.md)
- [L25: COMMIT reported no error after a driver had tried ROLLBACK TO](L25-commit-after-rollback-to.md)
- [L26: a replacement onto a late view of release 0.1.0 lost its totals](L26-replacement-onto-view-of-unknown-start.md)
- [L27: a suspension lost the totals of an aggregate that was joined on its key with a stopped one](L27-suspension-loses-joined-totals.md)
- [L28: a script with `history = 'discard'` discarded again if its view was suspended](L28-discard-after-suspension.md)
- [L29: a worker on the coordinator's old disk vouched for its log](L29-same-disk-vouches.md)
- [L30: two suspended views under a third could never be resumed](L30-two-suspended-views.md)
- [F1: a query string without `BEGIN` lost an update](../implicit-transactions.md)
- [F8: a file that COPY misread loaded as fewer rows](F8-misread-file-loads-as-no-rows.md)

## Wrong answers from views

- [V1: a ranking or comparison above a join's burst lost rows](V1-unique-keys-in-bursts.md)
- [V2: switching `on_error = 'skip'` on lost the failed group under a ranking or join](V2-skip-loses-failed-group.md)
- [V3: a row that failed while a replacement was built spoilt the kept state](V3-row-fails-during-replacement.md)
- [V4: a top N that was built beside deletes showed rows twice](V4-top-n-rescan-in-backfill.md)
- [V5: with over 512 shards, a top-N that kept its state read as empty](V5-kept-top-n-on-many-shards.md)
- [V6: ADD COLUMN made a backfill drop counted events](V6-added-column-drops-events.md)
- [V7: a replaced view went on reading a relation that it no longer named](V7-replacement-reads-removed-join.md)
- [V8: a replacement whose plan equalled the old one was dropped with its text](V8-equal-plan-drops-new-text.md)
- [V9: a view was published without a backfill](V9-view-never-built.md)
- [V10: a kept operator failed on rows that the new query excludes](V10-kept-operator-fails-excluded-rows.md)
- [V11: one clock that jumped held now() ahead for good](V11-clock-jump.md)
- [V12: adding up before a join failed unmatched rows, and missed NaN](V12-adding-up-before-a-join.md)
- [V13: `tidemark.skipped_rows` forgot a table's rows after a replacement](V13-replacement-forgets-skipped-rows.md)
- [V14: the same replacement from a client in another zone moved revenue to other days](V14-replacement-changes-zone.md)
- [V15: a view of 0.1.0 took back rows that it had never got](V15-retraction-after-upgrade.md)
- [V16: replacing a view of release 0.1.0 lost the events that had failed in it](V16-old-view-loses-failed-events.md)
- [V17: some views of 0.1.0 that may be wrong still answered](V17-old-views-known-to-be-wrong.md)
- [V18: a burst in unnest above a join left totals wrong](V18-unnest-burst.md)
- [V19: switching `on_error = 'skip'` on hid sound groups](V19-skip-hides-sound-groups.md)
- [V20: reordering a view's columns got a dependent suspended](V20-reordered-columns-suspend-dependent.md)
- [V21: a view failed for rows that its query never reaches](V21-errors-of-unreached-rows.md)
- [V22: three rankings over tied rows lost rows](V22-rankings-over-ties.md)
- [V23: a backfill counted events that an earlier release had rejected](V23-upgrade-counts-rejected-events.md)
- [V24: new rules of a time zone corrupted views by local day](V24-new-zone-rules.md)
- [V25: tidemark.failures said 0 for views of 0.1.0](V25-failures-after-upgrade.md)
- [V26: a long ranking of groups lost its last row](V26-long-ranking-last-row.md)
- [V27: a formula failed the views and indexes that did not read it](V27-unread-formula.md)
- [V28: a ranking of equal rows lost all of them](V28-ranking-of-equal-rows.md)
- [V29: a skipped right row took its left row with it](V29-skipped-side-of-joined-aggregates.md)
- [V30: a view was built as if the ALTER SOURCE before it had not run](V30-view-after-alter-source.md)
- [V31: tidemark.failures counted rows that were gone](V31-failures-of-rows-that-are-gone.md)
- [V32: the same text did not repair a view that an earlier release had planned wrongly](V32-same-text-keeps-outdated-plan.md)
- [V33: a replacement counted other events than its view, among scattered rejections](V33-added-column-in-joined-span.md)
- [V35: a view lost its totals by moving to a source that rejects more](V35-move-to-a-stricter-source.md)
- [V36: sums of weights wrapped around](V36-weights-wrap-around.md)
- [V37: RESUME of a top N needed the heap that it had lacked](V37-resume-needs-the-heap-that-was-full.md)
- [V38: one event that filled the heap cost an operator its totals](V38-one-event-drops-totals.md)

## Wrong answers from queries and sessions

- [Q1: a pinned read saw later rows while its replica spilled](Q1-pin-sees-later-rows.md)
- [Q2: a large UPDATE changed one row twice beside a DELETE](Q2-long-update-twice.md)
- [Q3: `max_staleness` missed `INSERT … SELECT` and redirected subscriptions](Q3-max-staleness-not-applied.md)
- [Q4: a correlated subquery over tied rows gave 0 or NULL](Q4-subquery-over-tied-rows.md)
- [Q5: a sorted subquery's order was dropped](Q5-order-of-a-sorted-subquery.md)
- [Q6: DISTINCT ON dropped unnested rows](Q6-distinct-on-with-unnest.md)
- [Q7: FILTER did not guard its aggregate's argument](Q7-filter-guards.md)
- [Q8: an INSERT failed with the error of the relation that was created next](Q8-insert-fails-for-neighbour.md)
- [Q9: IF NOT EXISTS confirmed a view that was still being built](Q9-if-not-exists-half-built.md)
- [Q10: IN rounded to real, B.C. was ignored, and ~* folded beyond ASCII](Q10-three-functions.md)
- [Q11: rows of a large write that was rolled back were shown](Q11-rolled-back-rows-are-shown.md)
- [Q12: a stream from a pin read an index that was half built then](Q12-resume-reads-half-built-index.md)
- [Q13: a pin gave other rows after a failover, where rows tied under `LIMIT`](Q13-ties-differ-after-failover.md)
- [Q14: a first view was published incomplete after 15 s of outage](Q14-first-view-after-outage.md)
- [Q14: a query after DDL commits the first half of its string](Q14-half-an-implicit-transaction.md)
- [Q14: a long `UPDATE` or `DELETE` on its own was read committed](Q14-long-update-read-committed.md)
- [Q15: a prepared statement gave one column's values under another's name](Q15-prepared-statement-swaps-columns.md)
- [Q16: a transaction lost its epoch, and read a view as empty](Q16-transaction-reads-empty.md)
- [Q17: a stream doubled a row after its view's index had failed for a moment](Q17-stream-doubles-row.md)
- [Q18: `wait_for_offset` and `set_config` succeeded and did nothing](Q18-unselected-session-calls.md)
- [Q19: a shared plan ignored a position, and regexp_replace split an emoji](Q19-position-and-emoji.md)
- [Q20: `max_staleness` passed stale answers after a clock was put back](Q20-staleness-after-a-clock-is-repaired.md)
- [Q21: `max_staleness` passed behind an open Kafka transaction](Q21-open-transaction-hides-staleness.md)
- [Q22: `wait_for_offset` returned, and later reads lacked the event](Q22-wait-for-offset-without-the-event.md)
- [Q23: SET LOCAL ended in the middle of a query string](Q23-set-local-ends-early.md)
- [Q24: two copies of the same rows differed](Q24-two-copies-that-differ.md)
- [Q25: the first element of an array was its smallest](Q25-first-element-is-the-smallest.md)
- [Q26: GROUP BY unnest repeated each group](Q26-group-by-unnest.md)
- [Q27: naming a catalog table changed what a statement meant](Q27-catalog-changes-meaning.md)
- [Q28: what a query never reaches was computed](Q28-unreached-calls.md)
- [Q29: two aggregates with DISTINCT gave wrong values](Q29-distinct-aggregates.md)
- [Q30: the collections of one group no longer paired up](Q30-collections-lose-their-pairing.md)
- [Q31: a correlated subquery changed the rows of a LIMIT](Q31-subquery-changes-a-limit.md)
- [Q32: `SUBSCRIBE` and `COPY TO` could not read their session](Q32-session-values-in-streams.md)
- [Q33: a write that read its session committed the DDL before it](Q33-session-value-commits-ddl.md)
- [Q34: a query that was interrupted lost rows of a view](Q34-interrupted-read-loses-rows.md)

## Wrong answers from sources

- [K1: compacted deletes were missed](K1-missed-compacted-deletes.md)
- [K2: a restore forgot that a source was stopped](K2-restore-forgets-stop.md)
- [K3: `max_staleness` passed after a log had lost its tail](K3-staleness-after-truncation.md)
- [K4: a replay passed over events that compaction had removed](K4-replay-passes-compacted-events.md)
- [K5: the advice after a truncate lost rows](K5-truncate-advice.md)
- [K6: Debezium's placeholder was looked for after conversion](K6-placeholder-found-too-late.md)
- [K7: a placeholder ignored the records of other partitions](K7-placeholder-across-partitions.md)
- [K8: Avro keys of the schema `bytes` lost a byte](K8-avro-bytes-key.md)
- [K9: a second row for one record shifted `offset_column`](K9-former-key-shifts-offsets.md)
- [K10: valid events were rejected](K10-valid-events-rejected.md)
- [K11: a dropped source's rejected events stayed under the source that took its name](K11-rejections-by-name.md)
- [K12: a divergence that ended at the offset was missed](K12-divergence-at-the-offset.md)
- [K12: three misreadings that the manual described](K12-documented-misreadings.md)
- [K13: Debezium's placeholder took an outdated value](K13-outdated-large-value.md)
- [F4: an upsert source that no view reads served old rows](F4-upsert-source-that-nothing-reads.md)
- [K14: a replay judged events anew, and kept quiet about it](K14-replay-judges-anew.md)
- [K15: an upsert source's first view was published incomplete](K15-first-upsert-view-incomplete.md)
- [K16: wrapped events, marked deletes and maps were misread](K16-events-misread-in-silence.md)
- [K17: only the last incomplete update of an epoch was recorded](K17-incomplete-updates-unrecorded.md)
- [K18: a lost tail went unnoticed below a start, and in a replay](K18-truncation-below-the-start.md)
- [K19: a source or a replacement began at the wrong offset](K19-sources-begin-at-wrong-offsets.md)
- [K20: an added `__deleted` ended deletes, and a duration was read as seconds](K20-deleted-flag-and-durations.md)
- [K21: rejected events went uncounted](K21-rejections-uncounted.md)
- [K22: aborted events were counted after a partition moved](K22-aborted-events-counted.md)
- [K23: Debezium's placeholder kept the wrong column](K23-placeholder-beside-record-columns.md)
- [K24: an unknown large value left a whole row stale](K24-unknown-values-left-rows-stale.md)
- [K25: an unchanged `date[]` became 28 days of 1970](K25-unchanged-date-array.md)
- [K26: the first view of a Debezium topic that had gained partitions had outdated values](K26-values-across-partitions.md)
- [K27: an old answer about `delete.retention.ms` still stopped a source](K27-old-answer-stopped-a-source.md)
- [K28: a lost unread tail left a source stale for good](K28-lost-tail-keeps-views-stale.md)
- [K29: a first view that was being built during the upgrade disappeared](K29-upgrade-drops-first-view.md)
- [K35: a source that was begun under a fast clock missed deletes](K35-begun-under-a-fast-clock.md)
- [K36: a move to another upsert source brought deleted rows back](K36-move-revives-deleted-keys.md)
- [K37: a transaction with many first views never finished](K37-many-first-views-never-finish.md)
- [K38: a sound move stalled its source and was refused](K38-levelling-met-a-new-goal.md)
- [K39: a move lost the keys that retention had removed](K39-move-loses-keys-after-retention.md)
- [Q41: an upsert that an earlier release rejected leaves its row outdated](Q41-rejections-of-earlier-releases.md)

## Clusters that cannot start or go on

- [C1: a replacement under a left join of two aggregates halted all nodes](C1-replacement-scans-old-version.md)
- [C2: wide rows and large writes killed the nodes, also at each restart](C2-wide-rows-kill-nodes.md)
- [C3: rows that failed with different messages filled the coordinators' log](C3-errors-fill-the-log.md)
- [C4: pins between DDL statements killed the coordinators](C4-snapshots-of-many-catalogs.md)
- [C5: a committed record threw on every coordinator](C5-commit-record-throws.md)
- [C6: an index that did not compile halted the workers](C6-view-does-not-compile.md)
- [C7: a node with very many rows ran out of heap at its restart](C7-bloom-filter-on-the-heap.md)
- [C8: damage in a segment kept a node from starting, or from serving](C8-damaged-length.md)
- [C9: the remedies for lost coordinators failed](C9-lost-coordinator-remedies.md)
- [C10: a cluster of 0.1.0 in which a user had been dropped never started again](C10-drop-user-upgrade.md)
- [C11: one event with a long array killed the nodes that read it](C11-long-array-kills-nodes.md)
- [C12: no node started again after many open transactions](C12-held-epochs-keep-nodes-from-restarting.md)
- [C13: coordinators that missed a change never started](C13-former-coordinators.md)
- [C14: DROP and CREATE beside a replacement halted the coordinators for good](C14-drop-and-create-beside-replacement.md)
- [C15: a run of DDL statements killed a gateway](C15-cached-plans-keep-catalogs.md)

## Rights

- [S1: errors told of the rows that a granted view hides](S1-hidden-rows-by-errors.md)
- [S2: a dropped user's session got the rights of a later user](S2-dropped-user-revives.md)
- [S3: a demoted administrator's open transaction still committed](S3-demoted-admin-commits.md)
- [S4: undo brought back what the last user of the console had typed](S4-console-undo.md)
- [S5: rows of epochs without a grant could be read](S5-epochs-without-a-grant.md)
- [S6: connections that never logged in ended other people's sessions](S6-unfinished-logins-end-sessions.md)
- [S7: one user could take all pins or all scans](S7-one-user-takes-all.md)
- [S8: a demotion missed a gateway that was cut off, and guesses were free](S8-cut-off-demotion-and-guesses.md)
- [S9: a user read every table after pg_read_all_data was revoked](S9-read-all-left-grants.md)
- [S10: `cluster up --credentials` left a running cluster open](S10-credentials-on-running-cluster.md)
- [S11: a pin followed the grants of a namesake](S11-successor-by-name.md)
- [S12: GRANT ON ALL TABLES took later tables, and pg_has_role denied a membership](S12-all-tables-and-role.md)
- [S16: guesses on two threads shared one place in line](S16-guesses-share-a-place.md)

## Nodes that run out of memory

- [M1: cached plans filled the heap with idle buffers](M1-cached-plans-keep-buffers.md)
- [M2: one SELECT made all nodes run out of memory](M2-one-select-kills-nodes.md)
- [M3: a backup of wide rows killed the node](M3-backup-of-wide-rows.md)
- [M4: a paused node made a healthy one run out of memory](M4-paused-node-kills-others.md)
- [M5: one UPDATE with long values killed two nodes](M5-update-with-long-values.md)
- [M6: large arrays and repeated values made a node run out of memory](M6-large-arrays.md)
- [M7: chained WITH queries filled the heap of the planner](M7-chained-projections.md)
- [M8: what sessions kept was not counted](M8-what-sessions-keep.md)
- [M9: receipts piled up behind a backfill](M9-receipts-behind-a-build.md)
- [M10: a node ran out of memory under bursting views, queries and kills](M10-bursts-queries-and-kills.md)
- [M11: a transaction of upserts with literals in SET killed its gateway](M11-upserts-with-literals.md)
- [M12: idle sources kept the buffers of their largest events](M12-sources-keep-buffers.md)
- [M13: unread sources filled the leader's heap](M13-samples-of-log-ends.md)
- [M14: tiny Avro events killed a node](M14-tiny-avro-events.md)
- [M15: ORDER BY a key with LIMIT over wide rows killed nodes](M15-wide-rows-in-ordered-reads.md)
- [M16: a merge held every version of a long value](M16-merge-holds-every-version.md)

## Stalls

- [H1: one costly UPDATE or DELETE stopped all commits](H1-costly-write.md)
- [H2: sources stalled while they showed `running`](H2-source-stalls-while-running.md)
- [H3: a hand-over of the log never ended](H3-hand-over-never-ends.md)
- [H4: on a full disk DROP hung and freed nothing](H4-full-disk-drop-hangs.md)
- [H5: costly statements ignored their timeout, and blocked other sessions](H5-costly-rows-outlast-timeouts.md)
- [H6: two drains at once were both accepted](H6-two-drains.md)
- [H7: 40001 came with no other session, so retries never ended](H7-conflict-with-nobody.md)
- [H8: a view with `history = 'available'` waited for ever on a paused source](H8-view-on-paused-source-hangs.md)
- [H9: waits behind large writes had no bound, and a dead gateway's transaction could outlive it](H9-waits-behind-large-writes.md)
- [H10: a leader without a worker did not notice that it was cut off from Kafka](H10-leader-cut-from-kafka.md)
- [H10: a slow view held commits, and a huge join stopped its view](H10-stopped-joins-and-overruns.md)
- [H11: a few hundred transactions with DDL and writes stopped all commits](H11-many-ddl-transactions.md)
- [H12: a small INSERT of taken keys over long rows rolled back epoch after epoch](H12-duplicate-keys-wide-rows.md)
- [H13: a table on two fifths of the disk kept the log from being trimmed](H13-large-table-keeps-the-log.md)
- [H14: a short pause left the tables behind for ever](H14-behind-for-ever.md)
- [H15: one relay that could not do its job stopped all commits](H15-deaf-relay.md)
- [H16: a cut-off leader kept the lead, and a cut outlasted its repair](H16-leader-cut-from-workers.md)
- [H17: a large, far or quiet replica never got back in sync](H17-replica-never-in-sync.md)
- [H18: waits and streams hung on a gateway that could not reach the leader](H18-gateway-without-link-to-leader.md)
- [H19: a fenced broker hid a partition, or stopped a source](H19-stale-broker.md)
- [H20: a burst of wide rows suspended its view](H20-wide-rows-in-bursts.md)
- [H21: a dead gateway's transaction went on backfilling](H21-orphaned-backfill.md)
- [H22: a subscription on a large table never caught up or resumed](H22-large-subscription-never-catches-up.md)
- [H23: a lost unread tail held other sources back](H23-lost-unread-tail.md)
- [H24: a broker at a reused address was never read again](H24-reused-address.md)
- [H25: one large UPDATE filled every disk and stopped all commits](H25-large-write-fills-disk.md)
- [H26: old versions filled the disk for good](H26-old-versions-fill-the-disk.md)
- [H27: TRUNCATE filled the disk while it was taken back](H27-truncate-fills-the-disk.md)
- [H28: a TRUNCATE waited for ever after its pin was released](H28-truncate-waits-for-ever.md)
- [H29: a drained worker's full disk stopped the cluster](H29-drained-disk-stops-cluster.md)
- [H30: a far leader keeps the lead, and the tables trail](H30-far-leader.md)
- [H31: followers that heard no worker served old epochs](H31-followers-serve-the-floor.md)
- [H32: a new leader waited all over again for a dead gateway](H32-new-leader-restarts-wait.md)
- [H33: with one node down and another far away, writes take many round trips](H33-far-worker-beside-a-dead-one.md)
- [H42: a cluster that was short of CPU time took its workers for dead](H42-busy-is-not-dead.md)

## Other broken promises

- [B1: a pin was granted that could never be read](B1-pin-that-cannot-be-read.md)
- [B2: a spike of queries made the tables stale](B2-spike-makes-tables-stale.md)
- [B3: a large write left unrelated views stale](B3-large-write-makes-views-stale.md)
- [B4: freshness passes 2 s in the fault checker's runs](B4-freshness-in-the-fault-checker.md)
- [B5: a backup failed while commits waited](B5-backup-while-commits-wait.md)
- [B6: two processes with one name displaced each other](B6-two-processes-one-name.md)
- [B7: changes that the manual offers without history failed with `55000`](B7-replacement-needs-history.md)
- [B8: a drained node got replicas again](B8-drained-node-refilled.md)
- [B9: the console misled](B9-console-misleads.md)
- [The console: double clicks, rollbacks, wide results and the User box](console-clicks-and-rollbacks.md)
- [B10: `tidemark.builds` emptied an epoch before the view could be read](B10-builds-empties-too-early.md)
- [B10: one source's rejected events evicted another's](B10-rejections-evict-anothers.md)
- [B10: an administrator's `release_epoch` ended another session's pin](B10-release-ends-anothers-pin.md)
- [B11: refusals within the limits, and limits that were silent](B11-refusals-and-silence.md)
- [B12: a `release_epoch` that timed out took effect, and its retry ended another client's pin](B12-timed-out-release.md)
- [B13: clients that were fetching rows were ended as idle or stalled](B13-busy-clients-taken-for-idle.md)
- [B14: writes that the manual allows were refused](B14-allowed-writes-refused.md)
- [B15: BEGIN hid that half a string had committed, and a failed COPY cost a session its 57P01](B15-begin-forgets-commit.md)
- [B16: the operator's tools misled](B16-tools-that-mislead.md)
- [B17: internal errors in EXPLAIN and pg_views](B17-internal-errors.md)
- [B18: the manual promised queries from a majority after a full stop](B18-majority-after-a-full-stop.md)
- [B19: `ADD COLUMN` or `DROP INDEX` ended a large subscription](B19-add-column-ends-large-subscription.md)
- [B20: writes could not read their session, and a key's name was dropped](B20-session-in-writes.md)
- [B21: six small differences from PostgreSQL](B21-small-differences.md)
- [B22: `cluster up` started no node on a full disk](B22-cluster-up-on-full-disk.md)
- [B23: a view with a subquery over a ranking could not be replaced without history](B23-subquery-over-ranking-loses-state.md)
- [B24: a long UPDATE always got 40001 beside transactions that deleted other rows](B24-long-update-starves.md)
- [B25: a removed node could not join again after the upgrade](B25-regrown-node-refused.md)
- [B26: an outdated retention stopped a source](B26-outdated-retention-stops-source.md)
- [B27: a clock jump stopped an upsert source at every gap](B27-clock-jump-stops-upserts.md)
- [B28: a nearly full disk refuses a short DELETE of wide rows](B28-full-disk-refuses-short-delete.md)
- [B29: a view that started late could not be replaced while its source rejected events](B29-late-view-cannot-be-replaced.md)
- [B30: a source that was created again inherited its namesake's rejections](B30-recreated-source-refuses-backfills.md)
- [B32: a node that restarted at once paused commits](B32-quick-restart-pauses-commits.md)
- [B33: a long user name could not log in, and a password gave an internal error](B33-long-names-and-invisible-passwords.md)
- [B34: a large write or a burst keeps its relations from being read](B34-large-change-cannot-be-read.md)
- [B35: commits use up a full disk's reserve](B35-commits-use-up-the-reserve.md)
- [B40: a far worker was shown as catching up for good](B40-far-worker-catching-up.md)
- [Q40: `OFFSET 0` in a `WITH` query that is used twice refused a view](Q40-offset-zero-in-a-shared-query.md)
- [Q35: `current_setting` fails in a branch that is never taken](Q35-setting-in-a-branch-never-taken.md)

## Without a number

- [Names that hid system relations, and DDL that was confirmed and did nothing](catalog-names-and-idle-ddl.md)
- [A decimal column named `after` had every change event rejected](decoders-column-named-after.md)
- [The copies that operators and functions make ended nodes](limits-copies-of-passing-rows.md)
- [Cached texts, portals and subscriptions kept plans that nobody was charged for](limits-plans-that-nobody-pays-for.md)
- [A replacement that read an added column failed with an internal error](replace-added-column-internal-error.md)
- [A record that was read late let a value be taken across a gap](sources-late-record-in-a-gap.md)
- [A rejected update that was read before its key's row hid that row](sources-rejected-update-hides-row.md)
- [An update that leaves a large array of floats alone makes it NULL](sources-unchanged-float-array-is-null.md)
- [An update beside a deleted key stopped a Debezium source](sources-update-beside-deleted-key.md)
- [A serializable transaction could write, and a skipped query was answered](sql-serializable-writes.md)
- [Two leads about prepared statements that are no bugs](clients-leads-that-are-no-bugs.md)
- [Two leads in storage that did not show](storage-leads-not-shown.md)
- [A missing manifest made a node delete all its segments](storage-missing-manifest.md)
- [A pin was granted while a full disk's store was closed](storage-pin-granted-on-closed-store.md)
- [Small updates used up a full disk's reserve](storage-small-updates-spend-the-reserve.md)
- [A count over several joins wrapped around](views-count-wraps.md)
- [F9: a literal in front of IN was typed once](F9-untyped-operand-of-in.md)
- [Q42 and Q43: a parameter beside a char(n), and age() in the repeated hour](Q42-Q43-padded-parameters-and-age.md)

## Found in release 0.4.0

Further work on older bugs is on their pages above.

- [R1: the final check after 40003 missed a large commit](R1-check-after-40003.md)
- [R2: a move took closed rows back](R2-move-takes-back-closed-rows.md)
- [R3: a move dropped counted events as late](R3-move-drops-events-as-late.md)
- [R4: a move read old events in a new unit](R4-move-reads-events-otherwise.md)
- [R5: an old producer's events gave NULL after a rename](R5-old-producer-after-a-rename.md)
- [R6: one stalled answer of the registry hid a rename for good](R6-registry-pause-hides-a-rename.md)
- [R7: a column added for a renamed Protobuf field had its default](R7-column-added-for-a-renamed-protobuf-field.md)
- [R8: Avro's aliases were ignored in unions, and in chains](R8-avro-aliases-in-unions-and-chains.md)
- [R9 and R10: Protobuf messages were judged by their JSON, or not at all](R9-protobuf-envelope-as-nulls.md)
- [R11: `ADD COLUMN` changed the text of a key](R11-added-column-changes-keys.md)
- [R12: a widened column kept the defaults of values that were too large](R12-widened-added-column.md)
- [R13: widening a `varchar` key revived a deleted row](R13-widened-varchar-key.md)
- [R14: a Protobuf number that was used again filled the removed field's column](R14-reused-protobuf-number.md)
- [R15: a sink left out small commits beside a large write](R15-sink-skips-rows-beside-large-write.md)
- [R16: a broker that was cut off made a sink send changes twice](R16-cut-off-broker-gives-old-position.md)
- [R17: a dropped sink overwrote its successor's rows](R17-dropped-sink-overwrites-successor.md)
- [R18: a sink ran on after its topic had lost records](R18-topic-loses-records.md)
- [R19: an appending sink kept a row that its view had lost](R19-append-sink-keeps-lost-row.md)
- [R20: another registry changed an Avro sink's keys](R20-other-registry-changes-keys.md)
- [R21: a sink's transaction could commit without one of its records](R21-commit-without-position.md)
- [R22: a backup went on making points that needed a lost object](R22-backup-builds-on-lost-object.md)
- [R23: a second backup deleted a paused one's points](R23-second-backup-takes-paused-prefix.md)
- [R24: one refused request made a restore take an older point](R24-refused-manifest-gives-older-point.md)
- [R25: a store that does not sort its listings lost live manifests](R25-unsorted-listings.md)
- [R26: a serving node went on serving commits that the cluster had lost](R26-serving-node-serves-lost-commits.md)
- [R26: a sink skipped new writes after the cluster had lost commits](R26-sink-skips-writes-after-lost-commits.md)
- [R27: a backup made no points after the cluster had lost commits](R27-backup-stands-still-after-lost-commits.md)
- [R28: a subquery changed which tied row an as-of join took](R28-subquery-changes-ties.md)
- [R29: a quoted argument called the wrong overload](R29-quoted-argument-overload.md)
- [R30: a view called another overload than its own query](R30-dependent-view-overload.md)
- [R31: grouping sets took a part that nobody wrote for a key](R31-hidden-part-taken-for-a-key.md)
- [R32: a quoted function body kept its creator's zone](R32-quoted-body-zone.md)
- [R33: sums that 0.3.0 had spoiled were served unmarked](R33-sums-that-0.3.0-spoiled.md)
- [R34: views of earlier releases differed from their own text, and the same text did not repair them](R34-stored-plans-differ-from-their-text.md)
- [R35: a row of an earlier release lent an outdated large value](R35-old-rows-lend-outdated-values.md)
- [R36: a costly view over a table was never left behind](R36-costly-view-over-a-table.md)
- [R37: a large TRUNCATE made unrelated views stale](R37-truncate-stalls-epochs.md)
- [R38: intake collapsed when epochs were slow for another reason than their events](R38-intake-collapses.md)
- [R39, R40, R42 and R43: staleness and waits that are still open](R39-R40-R42-R43-overload-not-traced.md)
- [R41: a rolling restart refused queries for overload](R41-moving-clients-taken-for-a-spike.md)
- [R44: a view that nested a short function killed nodes, and again after a restart](R44-nested-function-kills-nodes.md)
- [R45: with groups, a cut between two zones stopped all commits](R45-zone-cut-with-groups.md)
- [R46: closing groups read past their keys](R46-closing-groups-read-past-their-keys.md)
- [R47: a small write under many views killed a node](R47-many-small-views-fill-the-heap.md)
- [R48: a view with hundreds of frames killed nodes](R48-window-summaries-fill-the-heap.md)
- [R49: many reads of pg_stat_activity at once killed a node](R49-session-lists-kill-node.md)
- [R50: an error quoted an invalid `sasl_extensions`](R50-error-quotes-sasl-extensions.md)
- [R50: a session token with a line break was shown](R50-session-token-shown.md)
- [R51: a backfill that was slower than its source never ended](R51-backfill-never-ends.md)
- [R52: a costly view slowed the backfills of others](R52-costly-view-slows-other-backfills.md)
- [R53: one user could take all pins](R53-one-user-takes-all-pins.md)
- [R54: a join of a real with another number compared every pair](R54-join-of-a-real.md)
- [R55: a backup stopped for good after 256 recoveries without an upload](R55-backup-forgets-its-prefix.md)
- [R57: memory that a query had not reserved counted against a view](R57-query-memory-counts-against-a-view.md)
- [R58: a view that ended in a full join got an internal error](R58-full-join-view-internal-error.md)
- [R59: a subquery that read a key of ROLLUP failed](R59-subquery-of-a-rollup-key.md)
- [R60: a sink blocked the widening of a column that it lacks](R60-sink-blocks-widening.md)
- [R60: a sink needed history that it would not send](R60-sink-needs-history-that-it-does-not-send.md)
- [R61: an INSERT that failed stopped a sink for good](R61-failed-insert-stops-sink.md)
- [R62: troubles with the progress topic](R62-progress-topic-troubles.md)
- [R63: a registry's 422 was retried for ever, without its reason](R63-registry-refusal-retried.md)
- [R64: a bucket with Object Lock took no backup](R64-object-lock.md)
- [R65: three displays misled](R65-misleading-displays.md)
- [R66: needless stops and refusals of sources](R66-needless-stops-of-sources.md)
- [R67: `start_at` began at a transaction's marker](R67-start-at-a-marker.md)
- [R69: a backfill counted a former leader's tail](R69-former-leaders-tail.md)
- [R70: `wait_for_offset` returned for an event below a truncation](R70-wait-passes-after-truncation.md)
- [R72 and R73: the padding of char(n) stalled a gateway, and killed a node](R72-R73-padding-that-nothing-counts.md)
- [R74: a partition that the leader had not seen yet lost its events as late](R74-unseen-partition-is-late.md)
- [R75: overlapping transactions had a partition fetched 30 times](R75-markers-searched-many-times.md)
- [R76: a percentile in a query reordered the collection beside it](R76-percentile-reorders-collection.md)
- [R77: `DISTINCT ON` in a view ignored the order of a `UNION ALL` or a ranking](R77-distinct-on-in-a-view.md)
- [R78: `(array_agg(x ORDER BY y))[1]` in a view was not the array's first element](R78-first-element-in-a-view.md)
- [R79: an alias for `__deleted` made every Protobuf upsert a delete](R79-alias-of-the-deleted-flag.md)
- [B34, pins: a granted pin could never read a view](B34-pin-never-reads-a-view.md)
- [B42: after an outage, a critical view waited behind another source's backlog](B42-critical-source-after-an-outage.md)
- [F3: events that are read before their rename is known have the default](F3-rename-that-comes-late.md)
- [H44: a slowed view took minutes over the burst of one key](H44-slowed-burst-in-one-shard.md)
- [K1: a setting that changes between two looks still hides a delete](K1-setting-between-two-looks.md)
- [K40: an unchanged array became NULL in flattened events without `__op`](K40-null-array-without-op.md)
- [K41: two of MongoDB's ids shared a row in flattened events](K41-flattened-ids-share-a-row.md)
- [K42: an old producer's values were read by a source's new option](K42-value-of-a-former-unit.md)
- [K45: an event that Kafka had lost passed for one of Redpanda's fences](K45-loss-passes-for-a-fence.md)
- [K46: a new copy of a compacted log hid a truncation](K46-copy-hides-a-truncation.md)
- [K48: a source that was resumed at once stopped again](K48-quick-resume-stops-again.md)
- [K49: large floats, escaped defaults and two versions of an import were misread](K49-floats-defaults-and-imports.md)
- [K50: a backfill dropped the events from before a change of `timestamp_unit`](K50-backfill-drops-events-of-a-former-unit.md)
- [K51: `RESUME` misjudged a stop at a bad event](K51-resume-at-a-bad-event.md)
- [K52: what 0.4.0 misread stays in its views, unmarked](K52-misread-state-is-unmarked.md)
- [K53: a repeat from before `start_at` turned a row back, if the topic was quiet at first](K53-repeat-after-a-quiet-start.md)
- [O5: repeats turned rows back although they showed signs of being repeats](O5-repeats-that-showed-signs.md)
- [O23: a new change that equals an old one is passed over](O23-new-change-equals-an-old-one.md)
- [Four leads on backups](backup-leads.md)
- [A RANGE frame that ended beyond the floats failed](frame-beyond-the-floats.md)
- [Two gaps in rights: a lone statement had no author, and offsets needed no grant](rights-of-lone-ddl-and-offsets.md)
- [A move lowered counts if a node died during its transaction](views-move-lowers-counts-after-a-recovery.md)
- [R80: real changes are withheld where they look like repeats or lost values](R80-real-changes-withheld.md)
- [R81: a view was left behind while it was being replaced](R81-replaced-view-left-behind.md)
- [B36: a costly view is noticed late](B36-costly-view-is-noticed-late.md)
- [B41: a view whose formula fails looks healthy](B41-failing-formula-looks-healthy.md)
- [K12: in a backlog, a time that was ahead kept a key from its later records](K12-false-time-in-a-backlog.md)
- [K47: an outage stopped the first read of a partition with very many deletes](K47-many-deletes-stop-a-first-read.md)
- [K47: a broker's restart stopped sources on compacted topics](K47-new-leader-stops-a-source.md)
- [R26: a lost pin read another history's rows](R26-lost-pin-reads-another-history.md)
- [R56: a merge under a pin was begun and given up in every epoch](R56-merge-under-a-pin.md)
- [R82: a Protobuf rename gave NULL beside another change](R82-protobuf-renames-beside-other-changes.md)
- [R83: a view was served with one source minutes ahead of the other](R83-light-source-ran-ahead-of-a-critical-one.md)
- [R84: a gateway that lost only its link to the leader refused every read](R84-one-cut-link-stopped-a-gateways-reads.md)
- [R85: open cursors of small queries killed a node](R85-open-cursors-kill-a-node.md)
- [R86: one abandoned commit made an unrelated load fail](R86-abandoned-commit-fails-another-load.md)
- [R87: several sinks' backlogs filled a disk](R87-several-backlogs-fill-the-disk.md)
- [R88: a sink's RESUME was judged without its transaction](R88-resume-judged-without-its-transaction.md)
- [R89: the manual's way to archive a table lost a confirmed `COPY`](R89-rotation-lost-a-large-write.md)
- [R90: a sink that caught up on a full disk ended all commits](R90-sink-on-a-full-disk.md)
- [V51 and V52: zones that rows name, after new rules](V51-zones-within-texts.md)
- [A hanging transaction in the progress topic kept all sinks from opening](sinks-hanging-position-blocks-all.md)
- [One unreachable broker blocked new sinks](sinks-unreachable-broker-blocks-new-sinks.md)
- [A costly backfill made its source's other views stale](views-costly-backfill-slows-its-source.md)
- [H41: hundreds of new sources stall epochs](H41-hundreds-of-new-sources.md)
- [R40: a view that is behind catches up slowly on idle cores](R40-slow-catching-up.md)
- [R42: an overloaded gateway let statements wait, and did not refuse them](R42-overload-waits-instead-of-refusing.md)
- [R91: a rename marks views that are right](R91-rename-marks-right-views.md)
- [Lead: five rows of 1 MB block a view of percentiles for good](views-percentiles-of-wide-rows.md)
- [H43: many small workers leave the tables stale](H43-many-workers-trail.md)
- [K47: harmless compaction in an outage stops upsert sources](K47-outage-stops-upserts.md)
- [R39: tables stay stale after a fault on full processors](R39-stale-after-a-fault-on-full-processors.md)
- [R43: starved nodes passed for failed ones](R43-starved-nodes-pass-for-failed.md)
- [R92: a view over a long series, or with long lists, killed a node](R92-many-constants-kill-a-node.md)
- [R93: a refused `BEGIN` let half a transaction commit](R93-refused-begin-commits-half.md)
- [R94: a light source ran far ahead of the heavy one that it met](R94-light-source-runs-ahead.md)
- [R95: a column of `USING` did not count as grouped](R95-using-column-is-not-grouped.md)
- [V45: some views need history when a column is widened](V45-widening-needs-history.md)
- [An idle cluster with watermarks did not rest while Kafka was down](busy-epochs-while-kafka-is-down.md)
- [The comparison of keys missed deletes and held other sources back](key-comparison-regressions.md)
- [Two Protobuf messages that were renamed at once hid a later rename of a field](messages-renamed-at-once.md)
- [Just after a start, a source's error hid its cause](unwatched-source-hides-its-error.md)
- [O5: a blocking snapshot turns rows back](O5-blocking-snapshot.md)
- [R100: a rejected change lost its position, and a replay revived a deleted document](R100-rejected-change-lost-its-position.md)
- [R101: a flattened update without its document was stored as a whole row](R101-flattened-update-without-its-document.md)
- [R102: ordinary documents of MongoDB's were refused](R102-ordinary-documents-were-refused.md)
- [R103: a column named `payload` took Kafka Connect's wrapper](R103-payload-column-took-the-wrapper.md)
- [R104: flattened documents became strings, and short bytes their base64](R104-flattened-documents-and-bytes.md)
- [R105: a gateway in a zone that was left out confirmed no write](R105-writes-beyond-a-cut.md)
- [R106: a node that was stopped in order halted with status 70](R106-orderly-stop-halts.md)
- [R107: the upgrade marked a right view that was being built with its function](R107-upgrade-marks-a-view-being-built.md)
- [R108: an upsert key that names a time zone survives its delete after an upgrade](R108-upsert-key-names-a-zone.md)
- [R109: a sink fenced another program's producer](R109-sinks-fence-another-programs-producer.md)
- [R110: sources that meet in a view crawled through a backlog](R110-sources-that-meet-crawl.md)
- [R94: stray times and light partitions still ran ahead in a backlog](R94-stray-times-and-light-partitions.md)
- [R96: a renamed Protobuf message lost its heir](R96-message-loses-its-heir.md)
- [R97: a key that moved to another partition within a millisecond kept its older row](R97-tie-of-times-ignores-positions.md)
- [R98: a delete was rejected for the empty string in its `jsonb` column](R98-delete-with-empty-json.md)
- [R99: a step of the clocks made live partitions idle](R99-clock-step-makes-partitions-idle.md)
- [R111: the partner of a source that waited for a view ran ahead](R111-partner-of-a-held-source-runs-ahead.md)
- [R112: one worker's fast clock stopped a sink](R112-fast-clock-stopped-a-sink.md)
- [A checkpoint held a shard of small tables on the heap](checkpoints-of-many-small-tables.md)

## Found in release 0.5.0

- [A backup did not work on an S3 directory bucket](directory-buckets.md)
- [A gateway could send a malformed `Confirm`](malformed-confirm.md)
- [An export could call a sound log damaged](export-of-a-relogged-delta.md)
- [Events in the tiered storage of Kafka 3.6 and 3.7 were never read](tiered-storage.md)
- [Sinks and backups met the limits of managed services](limits-of-managed-services.md)
- [Sixteen Avro sources used up a registry's quota](registry-quota.md)

## Found in release 0.6.0, and in its fixes

- [N1: a `DROP` after `RETURNING` erased others' confirmed writes](N1-returning-then-drop.md)
- [N2: a swap by `RENAME` left confirmed writes in the old table](N2-swap-by-rename.md)
- [N3: a backup lacked the rows that a half-applied source served](N3-backup-lacks-the-served-rows.md)
- [N4: one worker's clock deleted an archive's files](N4-one-clock-deletes-the-archive.md)
- [N5: a replacement through a view lost a deleted file's rows](N5-replacement-through-a-view-without-a-file.md)
- [N6: dropping a sink discarded its last changes](N6-drop-discarded-unsent-changes.md)
- [N7: a sink was given up as its wait ended](N7-sink-that-waited-was-given-up.md)
- [N8: a keyed sink's backlog was deleted](N8-keyed-backlog-was-deleted.md)
- [N9: a backfill from the archive went by the registry](N9-backfill-goes-by-the-registry.md)
- [N10: the statement in a stop's error named the source as it was](N10-advice-names-a-namesake.md)
- [N11: a source made from SHOW CREATE rejected good events](N11-copy-takes-over-rejected-offsets.md)
- [N12: `CASCADE` destroyed another team's totals](N12-cascade-destroys-totals.md)
- [N13: a freeze of all nodes made a partition idle](N13-freeze-makes-idle.md)
- [N14: a new file with the contents of one that had gone never counted](N14-new-file-passes-for-a-move.md)
- [N15: --lost-workers held at every start](N15-lost-workers-left-in.md)
- [N16: a dropped source's slot could stay for ever](N16-slot-of-a-dropped-source.md)
- [N17: by default, one bad value dropped its event from every view](N17-bad-value-drops-the-sale.md)
- [N18: the views of a stopped source were served without limit](N18-stopped-source-served.md)
- [N19: a paused source was exempt from being in step](N19-paused-source-exempt.md)
- [N20: a query or a plain view showed two sources far apart](N20-query-joins-sources.md)
- [N21: a compaction of Parquet files counted rows twice](N21-compaction-counts-twice.md)
- [N22: accepting one gap turned the comparison of keys off for good](N22-comparison-off-for-good.md)
- [N23, in Kafka: a field that was renamed upstream became NULL](N23-field-gone-from-kafka.md)
- [N23: a new snapshot made a renamed column NULL](N23-renamed-postgres-column.md)
- [N24: a PostgreSQL source fell back to plain text, and checked no certificate](N24-unverified-postgres.md)
- [N25: a table was followed although another had taken its name](N25-swapped-postgres-table.md)
- [N26: a stopped sink's advice counted revenue twice](N26-second-snapshot-on-a-used-topic.md)
- [N27: "what is left" of an upsert source had deleted rows](N27-what-is-left-of-an-upsert-source.md)
- [N28: sound files were left out of a view in silence](N28-files-left-out-in-silence.md)
- [N29: `live.orders.id` meant a nearer alias `orders`](N29-alias-takes-a-name-with-a-schema.md)
- [N30 and R170: the text shown for a view meant something else](N30-shown-view-compares-a-table-with-itself.md)
- [N31: `CREATE TABLE AS` made an empty table](N31-empty-create-table-as.md)
- [N32: views of files counted as fresh while their store was away](N32-files-always-fresh.md)
- [N33: a lock passed on before its last holder's write showed](N33-lock-passes-on-early.md)
- [N34: a lock had two holders after `set_coordinators`](N34-two-holders-after-set-coordinators.md)
- [N35: a column that was renamed during `CREATE TABLE` was NULL](N35-column-renamed-during-create.md)
- [N36: a backfill passed over archived events of a compacted topic](N36-archive-of-a-thinned-topic.md)
- [N37: old and new views differed after a column of files was widened](N37-widened-column-of-files.md)
- [N38: a restored copy stopped at events that were archived](N38-copy-stops-at-archived-events.md)
- [N39: a record whose key and value differ left the old row served](N39-key-and-value-differ.md)
- [N40: a restored sink and its original both wrote the topic](N40-restored-sink-beside-its-original.md)
- [N41: a fetched large value was wrong](N41-fetched-values.md)
- [N42: waits returned before their rows showed](N42-waits-return-early.md)
- [N43: a widened `varchar` lost its last spaces](N43-widened-varchar.md)
- [N44: `tidemark.source_offsets` ran ahead of the rows](N44-offsets-ahead-of-rows.md)
- [N45: a sink took a key that two groups share](N45-sink-key-that-two-groups-share.md)
- [N46: a built-in function hid a user's, and EXECUTE kept a number's spelling](N46-built-in-function-and-execute.md)
- [N47: after DDL in a transaction, lost rights still worked](N47-ddl-keeps-lost-rights.md)
- [N48: errors quoted hidden values](N48-errors-quote-hidden-values.md)
- [N49: views that filter by `pg_has_role` ignored `REVOKE`](N49-has-role-ignores-revoke.md)
- [N50: a view's old text got its new owner's rights](N50-old-text-new-owner.md)
- [N51: a user could push her own rows out of the audit log](N51-user-flushes-audit-log.md)
- [N52: a write saw all roles, and a replacement did not pause a sink](N52-catalog-in-writes-and-forbidden-sinks.md)
- [N53: an index before ADD COLUMN stopped every commit](N53-index-then-add-column.md)
- [N54: a stopped source's table failed every epoch](N54-stopped-source-ends-commits.md)
- [N55: one large value in PostgreSQL ended node after node](N55-large-postgres-value.md)
- [N56: cleaning a logged window's log killed nodes](N56-cleaning-a-log.md)
- [N57: comments killed nodes](N57-comments.md)
- [N58: many users killed nodes](N58-many-users.md)
- [N59: many Parquet files killed nodes](N59-many-files-kill-nodes.md)
- [N60: S3 clients leaked threads](N60-s3-clients-leak-threads.md)
- [N61: a hung disk beside a dead worker stopped commits](N61-hung-disk-beside-a-dead-worker.md)
- [N62: a hung disk after a healed cut stopped three nodes](N62-hung-disk-after-a-healed-cut.md)
- [N63: a worker that returned beside a deaf one never caught up](N63-returning-beside-a-deaf-worker.md)
- [N65: a node whose disk hung ran out of heap](N65-hung-disk-fills-the-heap.md)
- [N66: a new snapshot hung or repeated for ever, and so did a changed `ltree` key](N66-snapshot-hangs.md)
- [N67: a build waited without end for a source that could not go on](N67-build-waits-in-vain.md)
- [N68: the one command refused a folder without `identity`](N68-folder-without-identity.md)
- [N70: with a synchronous standby, the tables trailed by seconds](N70-synchronous-standby.md)
- [N71: an open transaction made a source seem stale, and many enums made it so](N71-current-source-seems-stale.md)
- [N72: a pin inside a half-applied transaction could never read some views](N72-pin-inside-a-transaction.md)
- [N75: ordinary Parquet files were refused](N75-ordinary-files-are-refused.md)
- [N76: backfills were refused needlessly](N76-needless-refusals-of-backfills.md)
- [N78: dbt failed on sources that were unchanged, or that ALTER could change](N78-dbt-refuses-sources.md)
- [N79: a backup never freed its own full folder](N79-full-backup-folder.md)
- [N85: dbt's full refresh dropped totals that it must keep, and views that it could not build](N85-dbt-refresh-drops-totals.md)
- [N86: the advised snapshot after a wider column failed half way](N86-widened-postgres-column.md)
- [N87 and N133: an exact mirror was refused for good](N87-quiet-partition-bars-a-mirror.md)
- [N88: options outlived their dbt model, and a refresh put a new sink on an old topic](N88-dbt-keeps-removed-options.md)
- [N89: a portal's names were looked up at its first Execute](N89-portal-takes-the-last-path.md)
- [N90: a mirror's record times moved revenue to another day](N90-mirror-with-other-times.md)
- [N91: half of a running job's files was loaded](N91-staging-folder-without-files.md)
- [N92: a failed export left only its `_SUCCESS`](N92-lost-reply-of-an-export.md)
- [N93: a file that was uploaded again dropped out of backfills](N93-file-written-again.md)
- [N94: look-ups of composite keys killed nodes](N94-composite-keys.md)
- [N95: a copied source killed each leader at its failover](N95-copied-source-kills-leaders.md)
- [N96: adding a pod restarted the others](N96-adding-a-pod.md)
- [N98: sound files were called damaged after a restore](N98-sound-files-are-called-damaged.md)
- [N99: `FETCH` with a row limit closed its cursor](N99-fetch-with-a-limit.md)
- [N101: a backup began anew below an unmounted folder](N101-backup-below-an-unmounted-folder.md)
- [N110: a transaction gave a view's name to another relation](N110-unchanged-replacement-shifts-ids.md)
- [N111: a new NOT NULL column broke CREATE SINK on older views](N111-sink-after-a-new-not-null-column.md)
- [N112: a refused replacement was in the way of the next transaction](N112-refused-replacement-in-the-way.md)
- [N120: a second snapshot left deleted rows](N120-second-snapshot-left-deleted-rows.md)
- [N121: one lost broker ended a sink to a replicated topic](N121-progress-topic-with-one-replica.md)
- [N122: a renamed inner field became NULL](N122-renamed-inner-field.md)
- [N123: a flattened interval was read as seconds](N123-flattened-interval-read-as-seconds.md)
- [N124: shifted keys lost rows](N124-shifted-keys-lost-rows.md)
- [N130: a plain `RESUME` followed an older copy of PostgreSQL](N130-resume-follows-an-older-copy.md)
- [N131: `max_staleness` passed old rows after a failover](N131-staleness-after-a-failover.md)
- [N132: `wait_for_lsn` returned at once after a failover](N132-wait-after-a-failover.md)
- [N134: a large transaction on a short disk made all its source's reads hang](N134-transaction-on-a-short-disk.md)
- [N135: an older copy passed just after a new snapshot](N135-older-copy-after-a-snapshot.md)
- [N140: a write landed long after its `REVOKE`](N140-write-lands-after-revoke.md)
- [N141: a demoted administrator's commit made a superuser](N141-demoted-administrators-commit.md)
- [N142: a cursor outlasted a role of its login](N142-cursor-outlasts-logins-role.md)
- [N143: a cursor's error quoted a row that had been hidden since](N143-cursor-quotes-hidden-row.md)
- [N144: a portal took the time zone and role of its first Execute](N144-portal-takes-later-zone.md)
- [N145: a `FETCH` took rows of a suspended one](N145-fetch-beside-suspended-one.md)
- [N146: failures pushed a user's recent changes out of the audit log](N146-failures-flush-audit-log.md)
- [N147: a replacement cut another team's totals off from their source](N147-replacement-cuts-off-totals.md)
- [N148: a query beside a swap was denied even to the owner](N148-read-beside-swap-denied.md)
- [N150: a field went unseen while the registry failed](N150-field-goes-while-the-registry-fails.md)
- [N151: the rename of a source's only column went unseen](N151-only-column-is-renamed.md)
- [N152: a later view of a renamed field got NULL](N152-later-view-of-a-renamed-field.md)
- [N153: healthy files failed `max_staleness`](N153-healthy-files-fail-max-staleness.md)
- [N154: the advice at a missing field did not go on](N154-advice-about-a-missing-field.md)
- [N155: a key's second lost delete went unseen](N155-second-lost-delete-of-a-key.md)
- [N156: a source made from SHOW CREATE read earlier events in the later unit](N156-copy-misreads-an-earlier-unit.md)
- [N157: after the upgrade, dbt failed on each Kafka source](N157-dbt-fails-on-upgraded-sources.md)
- [N160: grants on all tables killed nodes](N160-grants-on-all-tables.md)
- [N161: a long DELETE was compiled inside the epoch](N161-long-delete.md)
- [N162: one costly UPDATE stopped all commits](N162-one-costly-row.md)
- [N163: compiled patterns were charged to nobody](N163-compiled-patterns.md)
- [N164: an accepted catalog killed nodes at a restart](N164-large-catalog-at-a-restart.md)
- [N165: --lost-workers held while its coordinator ran](N165-lost-workers-while-running.md)
- [N190: a `regclass` keeps an old name](N190-regclass-keeps-an-old-name.md)
- [N191: long rows within the limit stopped a PostgreSQL source](N191-long-rows-stop-a-postgres-source.md)
- [N200: a fetched value that did not fit hung its source](N200-fetched-value-hangs-the-reader.md)
- [N201: a padded column passed for text](N201-padded-column-passes-for-text.md)
- [N202: a view under a renamed table's name stopped its source](N202-view-under-a-renamed-table.md)
- [N203: a source that moved left its slot behind](N203-slot-of-a-moved-source.md)
- [N204: a row within the limit stopped its source for memory](N204-row-within-the-limit.md)
- [N210: the advice for a compaction emptied closed windows](N210-advice-empties-closed-windows.md)
- [N211: a rewrite in files of equal size counted twice](N211-rewrite-of-equal-size-counts-twice.md)
- [N212: a new order was refused as a compaction](N212-new-order-taken-for-a-compaction.md)
- [N213: skipping one input let a compaction in](N213-skipping-one-input-lets-a-compaction-in.md)
- [N214: a compaction into many parts counted twice](N214-compaction-into-many-parts-counts-twice.md)
- [N215: the advice to widen an added column failed](N215-advice-to-widen-fails.md)
- [N216: a refused compaction was read after a restart](N216-refused-compaction-read-after-a-restart.md)
- [N217: a reworded schema barred backfills](N217-reworded-schema-bars-backfills.md)
- [N218: a compaction that 0.6.0 had listed went on counting twice](N218-listed-compaction-counts-twice.md)
- [N220: a handover left out the rows that its transaction changed](N220-handover-left-changed-rows-out.md)
- [N221: a handover changed the bytes of the keys](N221-handover-changed-the-keys.md)
- [N222: the advice for an overflow under a sink led nowhere](N222-overflow-under-a-sink.md)
- [N223: a restored sink took its predecessor for a successor](N223-restored-successor-not-resumed.md)
- [N230: a type that is used twice was guarded once](N230-type-used-twice.md)
- [N231: an inner rename in Kafka Connect's JSON passed upserts and arrays](N231-connects-inner-rename.md)
- [N232: a rename in one branch of a union went unseen](N232-rename-in-one-branch.md)
- [N233: a name went unseen with its shape](N233-name-goes-with-its-shape.md)
- [N234: a renamed database's snapshot left deleted rows](N234-renamed-database-left-deleted-rows.md)
- [N235: a deleted key that seemed shared stayed unknown](N235-deleted-key-stayed-unknown.md)
- [N236: one database's snapshot withholds another's rows](N236-snapshot-withholds-another-databases-rows.md)
- [N237: a shift onto an unknown key lost a row](N237-shift-onto-an-unknown-key-lost-a-row.md)
- [N238: a rename in a referenced schema went unseen](N238-rename-in-a-referenced-schema.md)
- [N240: a portal outlasted its REVOKE after a DROP](N240-portal-outlasts-revoke.md)
- [N241: two replacements cut another team's totals off](N241-two-replacements-cut-off-totals.md)
- [N243: a script of grants stopped all commits](N243-script-of-grants-stops-commits.md)
- [N250: two long upserts missed each other's rows](N250-long-upserts-miss-rows.md)
- [N251: a long upsert starved beside a writer of its row](N251-long-upsert-starves.md)
- [N252: an upsert was refused if its cheap rows came first](N252-cheap-rows-first.md)
- [N253: a view over many small rows could not be created](N253-view-of-many-small-rows.md)
- [N254: a long upsert was refused after a large load](N254-long-upsert-after-a-load.md)
- [R26: a second restore refused a sound sink](R26-second-restore-refused-a-sound-sink.md)
- [R117: a restored copy forgot that it had compared its archive](R117-copy-forgets-what-it-compared.md)
- [R120: `public."shop.items"` kept `shop.items` from being created](R120-dotted-name-takes-another-schemas.md)
- [R130: files that had ended kept a union's windows open](R130-files-keep-windows-open.md)
- [R143: three needless refusals of a PostgreSQL source](R143-needless-postgres-stops.md)
- [R171: skipped rows were served after the statement had returned](R171-skipped-rows-are-served.md)
- [The simulation read the machine's CPU clock](simulation-read-the-real-cpu-clock.md)
