package io.tidemark.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.catalog.RelationStates;
import io.tidemark.plan.catalog.ViewErrors;
import io.tidemark.plan.source.SourceFailure;
import io.tidemark.plan.state.RelationState;
import io.tidemark.plan.state.ViewError;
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

  private static ViewError stored(String message) {
    return Codec.decode(
        Codec.encode(new Untyped(BELOW, SqlState.CANNOT_CONNECT_NOW, message, 1)), ViewError.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LOADING      | a table is only partly loaded
          BURSTING     | a burst of joined or expiring rows is still being worked off
          OVERLOADED   | its sources wait until a backlog has been worked off
          LOCKED       | a large write is being applied
          BROKEN       | CREATE OR REPLACE is needed to compute its rows again, since it rains
          BROKEN       | CREATE OR REPLACE is needed, since release 0.1.0 did not keep all rows
          BROKEN       | a join has stopped because it would make more than 250 million pairs
          FAILING_ROWS | division by zero
          """)
  void anEarlierReleasesErrorIsClassifiedAsItIsRead(RelationState state, String message) {
    assertThat(stored(message).kind()).isEqualTo(state);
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
    ViewError error =
        new ViewError(BELOW, SqlState.DIVISION_BY_ZERO, "a large write is being applied", "", 1);

    assertThat(Codec.decode(Codec.encode(error), ViewError.class).kind())
        .isEqualTo(RelationState.FAILING_ROWS);
  }

  @Test
  void aLockIsReleasedAlthoughItsMessageWasReworded() {
    ViewError lock =
        new ViewError(
            BELOW, SqlState.CANNOT_CONNECT_NOW, "old words", "", 1, 0, false, RelationState.LOCKED);

    assertThat(ViewErrors.after(List.of(lock), List.of(ViewError.largeWrites(BELOW, -1)), CATALOG))
        .isEmpty();
  }

  @Test
  void aViewHasTheWorstOfItsOwnStateAndThatOfItsInputs() {
    assertThat(labels()).containsExactly("live", "live");
    assertThat(labels(ViewError.bursts(ABOVE, 1))).containsExactly("live", "behind");
    assertThat(labels(ViewError.lostRanks(BELOW), ViewError.bursts(ABOVE, 1)))
        .containsExactly("failing", "failing");
    assertThat(labels(ViewError.bursts(BELOW, 1), ViewError.suspended(ABOVE, "why")))
        .containsExactly("behind", "suspended");
  }

  private static List<String> labels(ViewError... errors) {
    RelationStates states = new RelationStates(CATALOG, List.of(errors));
    return List.of(states.of(BELOW).label(), states.of(ABOVE).label());
  }
}
