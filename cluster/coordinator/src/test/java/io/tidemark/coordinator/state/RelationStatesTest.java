package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.standing.RelationStates;
import io.tidemark.plan.standing.ViewErrors;
import io.tidemark.plan.state.RelationStatus;
import io.tidemark.plan.state.RelationStatus.Breakage;
import io.tidemark.plan.state.TableLock;
import io.tidemark.plan.state.ViewError;
import io.tidemark.plan.state.WorkLeft;
import io.tidemark.runtime.codec.Codec;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlState;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RelationStatesTest {
  private static final RelationId BELOW = new RelationId(1000);
  private static final RelationId ABOVE = new RelationId(1001);
  private static final Catalog CATALOG =
      new Catalog(
          1,
          1002,
          List.of(
              view(BELOW, new Rel.Values(List.of(), List.of())),
              view(ABOVE, new Rel.Scan(BELOW, List.of()))));

  /** An error as release 0.3.0 stored it. */
  private record Untyped(RelationId view, SqlState state, String message, long rows) {}

  private static Relation view(RelationId id, Rel plan) {
    return new Relation.View(
        id, RelationHeader.inPublic("v" + id.value()), List.of(), "", plan, Map.of(), false);
  }

  private static RelationStatus stored(String message) {
    return Codec.decode(
        Codec.encode(new Untyped(BELOW, SqlState.CANNOT_CONNECT_NOW, message, 1)),
        RelationStatus.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Loading    | a table is only partly loaded
          Bursting   | a burst of joined or expiring rows is still being worked off
          Overloaded | its sources wait until a backlog has been worked off
          TableLock  | a large write is being applied
          Breakage   | CREATE OR REPLACE is needed to compute its rows again, since it rains
          Breakage   | CREATE OR REPLACE is needed, since release 0.1.0 did not keep all rows
          Breakage   | a join has stopped because it would make more than 250 million pairs
          ViewError  | division by zero
          """)
  void anEarlierReleasesErrorIsClassifiedAsItIsRead(String variant, String message) {
    assertThat(stored(message).getClass().getSimpleName()).isEqualTo(variant);
  }

  @Test
  void aBuildThatIsPublishedJustBeforeItsFailureIsLoggedKeepsItsState() {
    LoggedDdl log = new LoggedDdl();
    log.define(LoggedDdl.source("orders"), LoggedDdl.view("v", "orders"));

    log.log(new CommitLogRecord.SuspendView(log.id("v"), "it is broken", 0, false));

    assertThat(log.catalog().hasMissedRows(log.id("v"))).isFalse();
  }

  @Test
  void aSourcesFailureGoesByItsTextOnlyIfAnEarlierReleaseStoredIt() {
    String words = "compaction has removed records after offset 3, and may have removed deletes";
    SourceFailure other = new SourceFailure(SourceFailure.Kind.OTHER, words);

    assertThat(SourceFailure.fromStored(words))
        .isEqualTo(new SourceFailure(SourceFailure.Kind.RECORDS_GONE, words));
    assertThat(SourceFailure.fromStored(other.toStored())).isEqualTo(other);
  }

  @Test
  void aRowsErrorStaysOneWhateverItSays() {
    RelationStatus error =
        new ViewError(BELOW, SqlState.DIVISION_BY_ZERO, "a large write is being applied", "", 1);

    assertThat(Codec.decode(Codec.encode(error), RelationStatus.class)).isEqualTo(error);
  }

  @Test
  void aLockIsReleasedAlthoughItsMessageWasReworded() {
    RelationStatus lock =
        Codec.decode(
            Codec.encode(
                Map.of("view", BELOW, "message", "old words", "rows", 1, "kind", "LOCKED")),
            RelationStatus.class);

    assertThat(ViewErrors.after(List.of(lock), List.of(new TableLock(BELOW, -1)), CATALOG))
        .isEmpty();
  }

  @Test
  void aViewHasTheWorstOfItsOwnStateAndThatOfItsInputs() {
    assertThat(labels()).containsExactly("live", "live");
    assertThat(labels(new WorkLeft.Bursting(ABOVE, 0, 1))).containsExactly("live", "behind");
    assertThat(labels(Breakage.lostRanks(BELOW), new WorkLeft.Bursting(ABOVE, 0, 1)))
        .containsExactly("failing", "failing");
    assertThat(
            labels(new WorkLeft.Bursting(BELOW, 0, 1), new RelationStatus.Suspended(ABOVE, "why")))
        .containsExactly("behind", "suspended");
  }

  private static List<String> labels(RelationStatus... errors) {
    RelationStates states = new RelationStates(CATALOG, List.of(errors));
    return List.of(states.labelOf(BELOW), states.labelOf(ABOVE));
  }
}
