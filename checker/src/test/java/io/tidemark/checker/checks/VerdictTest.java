package io.tidemark.checker.checks;

import static io.tidemark.checker.checks.Story.row;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.checker.history.Clock;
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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each story first keeps a promise and then breaks it, and no other. */
class VerdictTest {
  private static final long SERIAL = 8;
  private static final int KEY = Events.key(SERIAL, Story.KEYS);
  private static final long AMOUNT = Events.amount(SERIAL);

  private final Story story = new Story();

  @Test
  void eventCountedTwice() {
    ingestOneEvent();
    story.offsets(5, 1);
    story.read(Query.KEY, KEY, 5, row(KEY, 1, AMOUNT, SERIAL));
    story.offsets(6, 1);
    breaks("Exactly once", () -> story.read(Query.KEY, KEY, 6, row(KEY, 2, 2 * AMOUNT, SERIAL)));
  }

  @Test
  void eventMissingFromAnAnswerThatNamesNoEpoch() {
    story.offsets(4, 0);
    story.read(Query.KEY, KEY, 4);
    ingestOneEvent();
    story.offsets(5, 1);
    breaks("Exactly once", () -> story.read(Query.KEY, KEY, 5));
  }

  @Test
  void eventShownBeforeItsOffset() {
    ingestOneEvent();
    story.read(Query.KEY, KEY, 5, row(KEY, 1, AMOUNT, SERIAL));
    breaks("Exactly once", () -> story.offsets(6, 0));
  }

  @Test
  void epochWithTwoContents() {
    story.offsets(5, 0);
    breaks("One epoch", () -> story.offsets(5, 1));
  }

  @Test
  void transactionThatMovesOn() {
    Read first = story.offsets(5, 0);
    story.readHeld(first, Mode.TRANSACTION, "", Query.OFFSETS, 5, first.rows());
    breaks(
        "One epoch",
        () -> story.readHeld(first, Mode.TRANSACTION, "", Query.OFFSETS, 6, first.rows()));
  }

  @Test
  void onlyPinsMayGoBack() {
    Read pin = story.offsets(5, 0);
    story.offsets(7, 0);
    story.readHeld(pin, Mode.PINNED, "", Query.OFFSETS, 5, pin.rows());
    breaks("Epochs rise", () -> story.offsets(6, 0));
  }

  @Test
  void confirmedWriteThatIsLost() {
    story.add(new Entry.Write(story.call(""), 1, 1, 10, new Change.Insert()));
    breaks("Durable writes", () -> story.read(Query.WRITER, 1, 5));
  }

  @Test
  void writeOfUnknownOutcomeMayLandLateButARefusedOneNever() {
    fault();
    story.add(new Entry.Write(story.call("40003"), 1, 1, 10, new Change.Insert()));
    story.add(new Entry.Write(story.call("57P03"), 2, 1, 10, new Change.Insert()));
    story.read(Query.WRITER, 1, 5);
    story.read(Query.WRITER, 1, 6, row(1, 1, 3, 30));
    breaks("Durable writes", () -> story.read(Query.WRITER, 2, 7, row(2, 1, 3, 30)));
  }

  @Test
  void incrementThatIsLost() {
    story.add(new Entry.Increment(story.call(""), 0));
    story.read(Query.COUNTER, 0, 5, row(0, 1));
    story.add(new Entry.Increment(story.call(""), 0));
    breaks("No lost updates", () -> story.read(Query.COUNTER, 0, 6, row(0, 1)));
  }

  @Test
  void transferWhoseEntriesCameAlone() {
    story.add(new Entry.Write(story.call(""), 1, 1, 10, new Change.Transfer(0, 1)));
    story.read(Query.WRITERS, 0, 5, row(1, 1, 3, 30));
    long[][] untouched = new long[Schema.ACCOUNTS][];
    Arrays.setAll(untouched, id -> row(id, Schema.OPENING_BALANCE));
    breaks("Atomic writes", () -> story.read(Query.ACCOUNTS, 0, 5, untouched));
  }

  @Test
  void viewPublishedBeforeItIsComplete() {
    ingestOneEvent();
    story.add(new Entry.CreateView(story.call(""), 0));
    Read first = story.offsets(5, 1);
    breaks(
        "Atomic new views",
        () -> story.readHeld(first, Mode.TRANSACTION, "", Query.NEW_VIEW, Entry.NO_EPOCH));
  }

  @Test
  void confirmedViewThatIsGone() {
    Read before = story.offsets(4, 0);
    story.add(new Entry.CreateView(story.call(""), 0));
    story.readHeld(before, Mode.TRANSACTION, "42P01", Query.NEW_VIEW, Entry.NO_EPOCH);
    Read after = story.offsets(5, 0);
    breaks(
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
    breaks("Pins", () -> story.readHeld(kept, Mode.PINNED, "72000", Query.OFFSETS, Entry.NO_EPOCH));
  }

  @Test
  void refusalLongAfterTheFault() {
    fault();
    story.add(new Entry.Increment(story.call("57P03"), 0));
    story.passSeconds(10);
    breaks("Allowed errors", () -> story.add(new Entry.Increment(story.call("57P03"), 0)));
  }

  @Test
  void lagThatOutlastsTheFault() {
    ingestOneEvent();
    fault();
    story.passSeconds(3);
    story.offsets(5, 0);
    story.passSeconds(3);
    breaks("Freshness", () -> story.offsets(6, 0));
  }

  @Test
  void staleAnswerDespiteALimit() {
    fault();
    ingestOneEvent();
    long[][] offsets = story.offsets(5, 0).rows();
    story.read(Query.OFFSETS_OF_VIEW, 0, 5, offsets);
    story.passSeconds(3);
    breaks("Staleness limit", () -> story.read(Query.OFFSETS_OF_VIEW, 0, 5, offsets));
  }

  @Test
  void timesAFaultAndMissesTheWritesAfterIt() {
    fault();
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

  private void ingestOneEvent() {
    story.add(new Entry.Ingest(story.now(), 0, 0, SERIAL, 1));
  }

  private void fault() {
    long now = story.now();
    story.add(
        new Entry.Fault(
            "kill", List.of(), now, now + 4 * Clock.SECOND, now + 5 * Clock.SECOND, ""));
  }

  private void breaks(String promise, Runnable lastStep) {
    assertThat(story.broken()).isEmpty();
    lastStep.run();
    assertThat(story.broken()).containsExactly(promise);
  }
}
