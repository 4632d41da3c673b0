package io.tidemark.coordinator.builds;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.SourceMonitor.Cleanup;
import io.tidemark.connectors.SourceMonitor.Found;
import io.tidemark.coordinator.sources.History;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.progress.ConnectorState;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.protocol.CommittedEpoch;
import io.tidemark.protocol.SourceProgress;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Replacements that come to the events of one topic in another way. It has 100 of them. */
class BackfillStartsTest {
  private static final List<Column> COLUMNS = List.of(new Column("n", SqlType.BIGINT));
  private static final RelationId NEW = new RelationId(0);
  private static final Cleanup COMPACT = new Cleanup(false, true, true, 0);

  private final Map<RelationId, SourceProgress> progress = new HashMap<>();
  private final Set<RelationId> compacted = new HashSet<>();
  private Catalog catalog = Catalog.EMPTY;
  private Found log = new Found("log", new long[] {0}, new long[] {100}, 0);

  @Test
  void anUpsertSourceThatStartedLaterLacksKeys() {
    RelationId view = view("v", upserts("a", "earliest", 0));

    assertThat(replace(view, false, upserts("b", "latest", 100)).refusal())
        .contains("\"b\" lacks the early history");
  }

  @Test
  void anUpsertSourceLacksWhatRetentionTookBeforeItsTopicWasCompacted() {
    RelationId keyed = view("v", upserts("a", "earliest", 0));
    log = new Found("log", new long[] {40}, new long[] {100}, 0).with(COMPACT);
    RelationId late = upserts("b", "earliest", 40);

    assertThat(replace(keyed, false, late).refusal()).contains("\"b\" lacks the early history");
    assertThat(History.originsOf(catalog.get(late), log)).containsExactly(0);
  }

  @Test
  void aRefusalFirstNamesTheWayThatKeepsTotals() {
    RelationId view = view("v", source("a", 0));
    log = new Found("another", new long[] {0}, new long[] {100}, 0);
    RelationId respelled =
        source("b", List.of(), Map.of("topic", "t", "brokers", "localhost:1"), 0);

    assertThat(replace(view, false, respelled).refusal())
        .containsSubsequence(
            "created again", "to keep all totals", "'discard'", "loses the totals of \"v\"");
  }

  @Test
  void aTopicMayBeAddedOrLeftOutButNotExchanged() {
    RelationId first = source("a", 0);
    log = new Found("another", new long[] {0}, new long[] {100}, 0);
    RelationId second = source("b", List.of(), Map.of("topic", "u"), 0);
    RelationId view = view("v", first);
    RelationId both = publish(definition("both", first, second));

    assertThat(replace(view, false, second).refusal())
        .contains("b reads another topic than source a");
    assertThat(replace(view, true, second).refusal()).isNull();
    assertThat(replace(view, false, first, second).refusal()).isNull();
    assertThat(replace(both, false, second).refusal()).isNull();
  }

  @Test
  void aViewOverASourceWithAGapLacksItsEvents() {
    RelationId whole = source("a", 0);
    RelationId holed = source("b", 0);
    RelationId view = view("v", whole);
    RelationId other = view("w", holed);
    skip(holed, 10, 90);
    assertThat(replace(view, false, other).refusal()).contains("lacks a part of the history");

    skip(whole, 5, 90);
    assertThat(replace(view, false, other).refusal()).isNull();
  }

  @Test
  void noViewGetsTheStoredRowsOfAnUpsertSourceThatHasMissedRecordsSince() {
    RelationId old = view("v", source("a", 0));
    RelationId rested = upserts("b", "earliest", 0);
    long read = log.ends()[0];
    log = new Found(log.identity(), new long[] {read}, new long[] {read + 9}, 0);
    assertThat(replace(old, true, rested).refusal()).isNull();

    log = new Found(log.identity(), new long[] {read + 1}, new long[] {read + 9}, 0);
    assertThat(replace(old, true, rested).refusal())
        .contains("drop the source and create it again");
  }

  @Test
  void onlyAnOlderViewHasWhatCompactionMayHaveRemoved() {
    log = log.with(COMPACT);
    RelationId source = source("a", 0);
    RelationId older = view("older", source);
    RelationId view = view("v", source);
    RelationId newer = view("newer", source);

    assertThat(replace(view, false, newer).refusal()).contains("is compacted");
    assertThat(replace(view, false, source).refusal()).contains("is compacted");
    assertThat(replace(view, false, older).refusal()).isNull();
    assertThat(replace(view, true, newer).refusal()).isNull();
  }

  @Test
  void aNewerViewMayLackWhatCompactionRemovedBeforeItWasTurnedOff() {
    RelationId view = view("v", source("a", 0));
    RelationId later = source("b", 0);
    RelationId other = view("w", later);
    assertThat(replace(view, false, other).refusal()).isNull();

    compacted.add(later);
    assertThat(replace(view, false, other).refusal()).contains("source b", "was compacted");
    assertThat(replace(view, true, other).refusal()).isNull();
  }

  @Test
  void aViewWhoseStartWasNeverRecordedMayLackAnyEvent() {
    RelationId source = source("a", 0);
    RelationId view = view("v", source);
    Relation.View late =
        new Relation.View(
            NEW,
            RelationHeader.inPublic("late"),
            COLUMNS,
            "",
            definition("late", source).plan(),
            Map.of("history", "available"),
            false);
    RelationId unknown = publish(late.startingAt(Map.of(source, List.of())));

    assertThat(replace(view, false, unknown).refusal()).contains("did not record where \"late\"");
    assertThat(replace(view("over", unknown), false, unknown).refusal()).isNull();
    assertThat(replace(unknown, false, source).refusal()).isNull();
  }

  @Test
  void aTopicThatWasCreatedAgainHasNoneOfTheOldEvents() {
    RelationId view = view("v", source("a", 0));
    log = new Found("another", new long[] {0}, new long[] {100}, 0);

    assertThat(replace(view, false, source("b", 0)).refusal()).contains("created again");
  }

  @Test
  void anEarlierSourceIsReadFromItsBeginningUnlessItTakesTheOldOnesPlace() {
    RelationId late = source("late", 50);
    RelationId early = source("early", 0);
    RelationId view = view("v", late);

    assertThat(startIn(early, view, false, early)).containsExactly(50);
    assertThat(startIn(early, view, true, early)).containsExactly(0);
    assertThat(startIn(early, view, false, early, late)).containsExactly(0);
  }

  private long[] startIn(
      RelationId source, RelationId old, boolean discards, RelationId... inputs) {
    Relation.View version = definition("v", inputs).renumbered(id -> id.equals(NEW) ? next() : id);
    return replace(old, discards, inputs).of(version).get(source);
  }

  private BackfillStarts replace(RelationId old, boolean discards, RelationId... inputs) {
    Catalog building = catalog.adding(List.of(definition("v", inputs)), List.of(old), discards);
    return new BackfillStarts(
        building,
        building.builds().getLast(),
        progress,
        _ -> log,
        _ -> null,
        compacted::contains,
        CommittedEpoch.ORIGIN);
  }

  private RelationId source(String name, long origin) {
    return source(name, List.of(), Map.of("topic", "t"), origin);
  }

  private RelationId upserts(String name, String start, long origin) {
    return source(
        name, List.of(0), Map.of("topic", "t", "envelope", "upsert", "start_at", start), origin);
  }

  private RelationId source(
      String name, List<Integer> key, Map<String, String> options, long origin) {
    RelationId id = next();
    catalog =
        catalog.adding(
            new Relation.Source(NEW, RelationHeader.inPublic(name), COLUMNS, key, options, false));
    long[] origins = {origin};
    progress.put(
        id,
        new SourceProgress(log.identity(), origins, log.ends(), 0, 0, 0, ConnectorState.none()));
    return id;
  }

  private void skip(RelationId source, long from, long to) {
    SourceGaps gaps = new SourceGaps(List.of(new SourceGaps.Gap(0, from, to)), 1, List.of());
    catalog = catalog.updating(((Relation.Source) catalog.get(source)).skipping(gaps));
  }

  private RelationId view(String name, RelationId input) {
    return publish(definition(name, input));
  }

  private RelationId publish(Relation.View view) {
    RelationId id = next();
    catalog = catalog.adding(view);
    catalog = catalog.publishing(catalog.builds().getLast());
    return id;
  }

  private RelationId next() {
    return new RelationId(catalog.nextId());
  }

  private static Relation.View definition(String name, RelationId... inputs) {
    Rel rows =
        new Rel.Union(
            Stream.of(inputs).<Rel>map(id -> new Rel.Scan(id, List.of(SqlType.BIGINT))).toList());
    return new Relation.View(
        NEW, RelationHeader.inPublic(name), COLUMNS, "", rows, Map.of(), false);
  }
}
