package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.AMOUNT;
import static io.tidemark.checker.checks.Story.KEY;
import static io.tidemark.checker.checks.Story.SERIAL;
import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Mode;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.HistoryFile;
import io.tidemark.checker.schema.Change;
import io.tidemark.checker.schema.Events;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.timing.FaultCost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each story first keeps a promise and then breaks it, and no other. */
class VerdictTest {

  private final Story story = new Story();

  @Test
  void eventCountedTwice() {
    story.ingestOneEvent();
    story.offsets(5, 1);
    story.read(Query.KEY, KEY, 5, row(KEY, 1, AMOUNT, SERIAL));
    story.offsets(6, 1);
    story.breaks(
        "Exactly once", () -> story.read(Query.KEY, KEY, 6, row(KEY, 2, 2 * AMOUNT, SERIAL)));
  }

  @Test
  void eventMissingFromAnAnswerThatNamesNoEpoch() {
    story.offsets(4, 0);
    story.read(Query.KEY, KEY, 4);
    story.ingestOneEvent();
    story.offsets(5, 1);
    story.breaks("Exactly once", () -> story.read(Query.KEY, KEY, 5));
  }

  @Test
  void eventShownBeforeItsOffset() {
    story.ingestOneEvent();
    story.read(Query.KEY, KEY, 5, row(KEY, 1, AMOUNT, SERIAL));
    story.breaks("Exactly once", () -> story.offsets(6, 0));
  }

  @Test
  void epochWithTwoContents() {
    story.offsets(5, 0);
    story.breaks("One epoch", () -> story.offsets(5, 1));
  }

  @Test
  void transactionThatMovesOn() {
    Read first = story.offsets(5, 0);
    story.readHeld(first, Mode.TRANSACTION, "", Query.OFFSETS, 5, first.rows());
    story.breaks(
        "One epoch",
        () -> story.readHeld(first, Mode.TRANSACTION, "", Query.OFFSETS, 6, first.rows()));
  }

  @Test
  void onlyPinsMayGoBack() {
    Read pin = story.offsets(5, 0);
    story.offsets(7, 0);
    story.readHeld(pin, Mode.PINNED, "", Query.OFFSETS, 5, pin.rows());
    story.breaks("Epochs rise", () -> story.offsets(6, 0));
  }

  @Test
  void confirmedWriteThatIsLost() {
    story.add(new Entry.Write(story.call(""), 1, 1, 10, new Change.Insert()));
    story.breaks("Durable writes", () -> story.read(Query.WRITER, 1, 5));
  }

  @Test
  void writeOfUnknownOutcomeMayLandLateButARefusedOneNever() {
    story.fault("kill");
    story.add(new Entry.Write(story.call("40003"), 1, 1, 10, new Change.Insert()));
    story.add(new Entry.Write(story.call("57P03"), 2, 1, 10, new Change.Insert()));
    story.read(Query.WRITER, 1, 5);
    story.read(Query.WRITER, 1, 6, row(1, 1, 3, 30));
    story.breaks("Durable writes", () -> story.read(Query.WRITER, 2, 7, row(2, 1, 3, 30)));
  }

  @Test
  void incrementThatIsLost() {
    story.add(new Entry.Increment(story.call(""), 0));
    story.read(Query.COUNTER, 0, 5, row(0, 1));
    story.add(new Entry.Increment(story.call(""), 0));
    story.breaks("No lost updates", () -> story.read(Query.COUNTER, 0, 6, row(0, 1)));
  }

  @Test
  void transferWhoseEntriesCameAlone() {
    story.add(new Entry.Write(story.call(""), 1, 1, 10, new Change.Transfer(0, 1)));
    story.read(Query.WRITERS, 0, 5, row(1, 1, 3, 30));
    long[][] untouched = new long[Schema.ACCOUNTS][];
    Arrays.setAll(untouched, id -> row(id, Schema.OPENING_BALANCE));
    story.breaks("Atomic writes", () -> story.read(Query.ACCOUNTS, 0, 5, untouched));
  }

  @Test
  void viewPublishedBeforeItIsComplete() {
    story.ingestOneEvent();
    story.add(new Entry.CreateView(story.call(""), 0));
    Read first = story.offsets(5, 1);
    story.breaks(
        "Atomic new views",
        () -> story.readHeld(first, Mode.TRANSACTION, "", Query.NEW_VIEW, Entry.NO_EPOCH));
  }

  @Test
  void confirmedViewThatIsGone() {
    Read before = story.offsets(4, 0);
    story.add(new Entry.CreateView(story.call(""), 0));
    story.readHeld(before, Mode.TRANSACTION, "42P01", Query.NEW_VIEW, Entry.NO_EPOCH);
    Read after = story.offsets(5, 0);
    story.breaks(
        "Durable DDL",
        () -> story.readHeld(after, Mode.TRANSACTION, "42P01", Query.NEW_VIEW, Entry.NO_EPOCH));
  }

  @Test
  void pinThatEndsEarly() {
    Read released = story.offsets(4, 0);
    Read kept = story.offsets(5, 0);
    story.add(new Entry.Release(story.call(""), 4));
    story.passSeconds(590);
    story.readHeld(released, Mode.PINNED, "72000", Query.OFFSETS, Entry.NO_EPOCH);
    story.breaks(
        "Pins", () -> story.readHeld(kept, Mode.PINNED, "72000", Query.OFFSETS, Entry.NO_EPOCH));
  }

  @Test
  void refusalLongAfterTheFault() {
    story.fault("kill");
    story.add(new Entry.Increment(story.call("57P03"), 0));
    story.passSeconds(10);
    story.breaks("Allowed errors", () -> story.add(new Entry.Increment(story.call("57P03"), 0)));
  }

  @Test
  void lagThatOutlastsTheFault() {
    story.ingestOneEvent();
    story.fault("kill");
    story.passSeconds(3);
    story.offsets(5, 0);
    story.passSeconds(3);
    story.breaks("Freshness", () -> story.offsets(6, 0));
  }

  @Test
  void staleAnswerDespiteALimit() {
    story.fault("kill");
    story.ingestOneEvent();
    long[][] offsets = story.offsets(5, 0).rows();
    story.read(Query.OFFSETS_OF_VIEW, 0, 5, offsets);
    story.passSeconds(3);
    story.breaks("Staleness limit", () -> story.read(Query.OFFSETS_OF_VIEW, 0, 5, offsets));
  }

  @Test
  void timesAFaultAndMissesTheWritesAfterIt() {
    story.fault("kill");
    story.passSeconds(3);
    story.offsets(5, 0);
    story.passSeconds(1);
    story.offsets(6, 0);
    story.passSeconds(2);
    story.offsets(7, 0);
    assertThat(FaultCost.of(story.history()).getFirst().stall() / 100_000).isEqualTo(30);
    assertThat(Verdict.of(story.history()).toString()).contains("no write within 30 s");
  }

  @Test
  void deletedKeyThatKeepsItsRow() {
    long written =
        LongStream.iterate(Schema.FIRST_UPSERT_LOG, s -> s + Schema.LOGS)
            .filter(s -> !Events.deletes(s))
            .findFirst()
            .orElseThrow();
    int key = Events.upsertKey(written, Story.KEYS);
    long deleted =
        LongStream.iterate(written, s -> s + Schema.LOGS)
            .filter(s -> Events.deletes(s) && Events.upsertKey(s, Story.KEYS) == key)
            .findFirst()
            .orElseThrow();
    story.add(new Entry.Ingest(story.now(), Schema.FIRST_UPSERT_LOG, 0, written, 1));
    story.add(new Entry.Ingest(story.now(), Schema.FIRST_UPSERT_LOG, 1, deleted, 1));
    long[] group = row(key % Schema.GROUPS, 1, Events.amount(written), written);
    story.offsets(5, Schema.FIRST_UPSERT_LOG, 1);
    story.read(Query.UPSERT_GROUPS, 0, 5, group);
    story.offsets(6, Schema.FIRST_UPSERT_LOG, 2);
    story.breaks("Upserts", () -> story.read(Query.UPSERT_GROUPS, 0, 6, group));
  }

  @Test
  void joinThatFailsARequest() {
    story.fault("restart", 0);
    story.add(new Entry.Increment(story.call("57P01"), 0));
    story.add(new Entry.Increment(story.call("57P03"), 0));
    story.passSeconds(10);
    story.fault("join");
    story.breaks("Planned changes", () -> story.add(new Entry.Increment(story.call("57P03"), 0)));
  }

  @Test
  void drainThatMakesTablesStale() {
    story.fault("drain");
    story.ingestOneEvent();
    story.offsets(5, 0);
    story.passSeconds(3);
    story.breaks("Planned changes", () -> story.offsets(6, 0));
  }

  @Test
  void shutdownThatNobodyAskedFor() {
    story.fault("kill", 0);
    story.breaks("Allowed errors", () -> story.add(new Entry.Increment(story.call("57P01"), 0)));
  }

  @Test
  void readThatHangsOnALivingMachine() {
    story.fault("power loss", 0);
    story.streamed(60, "08006", Query.GROUPS, Entry.NO_EPOCH);
    assertThat(Verdict.of(story.history()).toString()).doesNotContain("a read got no answer");
    story.fault("kill", 0);
    story.streamed(60, "08006", Query.GROUPS, Entry.NO_EPOCH);
    assertThat(Verdict.of(story.history()).toString()).contains("a read got no answer");
  }

  @Test
  void historySurvivesItsFile(@TempDir Path dir) throws IOException {
    story.add(new Entry.Write(story.call(""), 1, 1, 10, new Change.Transfer(0, 1)));
    story.read(Query.WRITER, 1, 5);
    try (HistoryFile file = new HistoryFile(dir.resolve("history"))) {
      story.history().all(Entry.class).forEach(file);
    }
    assertThat(Verdict.of(HistoryFile.read(List.of(dir.resolve("history")))).toString())
        .isEqualTo(Verdict.of(story.history()).toString())
        .contains("a confirmed write is missing");
  }
}
