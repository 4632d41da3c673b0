package io.tidemark.coordinator.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.coordinator.state.CommitLogRecord;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.FailureCause;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ViewFailuresTest {
  private static final RelationId VIEW = new RelationId(1000);
  private static final String FULL =
      "it needs over 90 MB in one epoch, which a worker's heap of 256 MB has no room for";

  private final ViewFailures failures = new ViewFailures();
  private Catalog catalog =
      new Catalog(
          1,
          1001,
          List.of(
              new Relation.View(
                  VIEW,
                  RelationHeader.inPublic("v"),
                  List.of(),
                  "",
                  new Rel.Values(List.of(), List.of()),
                  Map.of(),
                  false)));
  private long generation;
  private long nanos;

  private Optional<CommitLogRecord> fail(String reason) {
    ToCoordinator.ViewFailed report =
        new ToCoordinator.ViewFailed(
            ++generation,
            VIEW,
            reason,
            1,
            reason.equals(FULL) ? FailureCause.MEMORY : FailureCause.OTHER);
    Optional<CommitLogRecord> verdict = failures.judge(report, catalog, nanos);
    assertThat(failures.judge(report, catalog, nanos)).isEmpty();
    return verdict;
  }

  private List<RelationId> haltedAfter(long millis) {
    nanos += Duration.ofMillis(millis).toNanos();
    return failures.caution(catalog, List.of(), _ -> null, List.of(), nanos).halted();
  }

  private List<RelationId> slowedAfter(int seconds, RelationStatus... errors) {
    nanos += Duration.ofSeconds(seconds).toNanos();
    return failures.caution(catalog, List.of(errors), _ -> null, List.of(), nanos).slowed();
  }

  @Test
  void aSourceThatStopsAtAMovedKeyLeavesItsQueueAlone() {
    SourceFailure stop = new SourceFailure(SourceFailure.Kind.KEY_MOVED, "it has moved");
    List<RelationStatus> queued = List.of(new WorkLeft.Bursting(VIEW, 0, 1));
    assertThat(failures.caution(catalog, queued, _ -> stop, List.of(), 0).halted())
        .containsExactly(VIEW);
    assertThat(failures.caution(catalog, List.of(), _ -> stop, List.of(), 0).halted()).isEmpty();
    assertThat(failures.caution(catalog, queued, _ -> null, List.of(), 0).halted()).isEmpty();
  }

  /** Makes what fails a followed table, and returns its source. */
  private RelationId followTable() {
    RelationId source = new RelationId(1001);
    catalog =
        new Catalog(
            1,
            1002,
            List.of(
                new Relation.SourceTable(
                    VIEW,
                    RelationHeader.inPublic("t"),
                    List.of(),
                    List.of(),
                    source,
                    "public",
                    "t",
                    false)));
    return source;
  }

  @Test
  void aFollowedTableThatLacksMemoryIsNamedInItsSourcesStop() {
    var _ = followTable();
    CommitLogRecord stop =
        Stream.generate(() -> fail(FULL))
            .limit(100)
            .flatMap(Optional::stream)
            .findFirst()
            .orElseThrow();
    assertThat(stop.toString()).contains("table \"t\"", FULL, "--memory");
  }

  @Test
  void aFollowedTableThatKeepsFailingIsHaltedByItsOwnIdUntilItsSourceResumes() {
    RelationId source = followTable();
    SourceFailure stop = new SourceFailure(SourceFailure.Kind.OTHER, "it is broken");
    Function<RelationId, SourceFailure> stops = id -> id.equals(source) ? stop : null;

    assertThat(fail("it is broken")).isEmpty();
    assertThat(fail("it is broken")).contains(new CommitLogRecord.StopSource(source, stop));
    assertThat(failures.caution(catalog, List.of(), stops, List.of(), 0).halted()).contains(VIEW);
    assertThat(haltedAfter(0)).isEmpty();
  }

  @Test
  void aViewIsSlowedUntilItHasKeptUpForAMinute() {
    assertThat(fail(FULL)).isEmpty();
    assertThat(slowedAfter(100, new WorkLeft.Bursting(VIEW, 0, 1))).containsExactly(VIEW);
    assertThat(slowedAfter(59)).containsExactly(VIEW);
    assertThat(slowedAfter(2)).isEmpty();
    assertThat(fail("it is broken")).isEmpty();
  }

  @Test
  void anOperatorIsHeldAndItsInputWaitsEverLongerIfThatDoesNotHelp() {
    assertThat(fail("it is broken")).isEmpty();
    assertThat(fail("it is broken"))
        .contains(new CommitLogRecord.SuspendView(VIEW, "it is broken", 1, true));
    catalog = catalog.suspending(VIEW, "it is broken", 1, true);
    assertThat(fail("it is broken")).isEmpty();
    assertThat(haltedAfter(0)).isEmpty();

    for (int seconds : List.of(1, 2, 4, 8, 16, 32, 60, 60)) {
      assertThat(fail("it is broken")).isEmpty();
      assertThat(haltedAfter(1000L * seconds - 1)).containsExactly(VIEW);
      assertThat(haltedAfter(1)).isEmpty();
    }
  }

  @Test
  void aFullHeapSuspendsAViewOnlyTheFourthTime() {
    assertThat(List.of(fail(FULL), fail(FULL), fail(FULL))).allMatch(Optional::isEmpty);
    assertThat(fail(FULL)).isPresent();
  }

  @Test
  void aViewThatIsSuspendedForMemoryStaysSlowedUntilItsOtherOperatorsHaveCaughtUp() {
    assertThat(List.of(fail(FULL), fail(FULL), fail(FULL), fail(FULL)).getLast()).isPresent();
    catalog = catalog.suspending(VIEW, FULL, 1, true);
    WorkLeft backlog = new WorkLeft.Bursting(VIEW, 0, 1);
    assertThat(slowedAfter(100, backlog.at(VIEW, 2))).containsExactly(VIEW);
    assertThat(slowedAfter(100, backlog.at(VIEW, 1))).isEmpty();
  }

  @Test
  void aHeldOperatorOutlastsAHeapThatStaysFull() {
    assertThat(List.of(fail(FULL), fail(FULL), fail(FULL), fail(FULL)).getLast()).isPresent();
    catalog = catalog.suspending(VIEW, FULL, 1, true);
    for (int shortage = 0; shortage < 100; shortage++) {
      assertThat(fail(FULL)).isEmpty();
    }
    assertThat(haltedAfter(0)).containsExactly(VIEW);
  }
}
