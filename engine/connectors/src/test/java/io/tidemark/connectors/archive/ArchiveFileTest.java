package io.tidemark.connectors.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tidemark.connectors.MemoryStore;
import io.tidemark.connectors.records.RawRecord;
import io.tidemark.plan.catalog.ArchiveOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveFileTest {
  private final MemoryStore objects = new MemoryStore();
  private final ArchiveStore store =
      new ArchiveStore(new ArchiveOptions(Map.of("archive", "file:///a")), () -> objects);
  private final FileChain chain = FileChain.allOf(store, "id", 3).getFirst();

  private record Event(
      long offset, long timeMillis, @Nullable String key, @Nullable String value) {}

  @ParameterizedTest
  @ValueSource(strings = {"lz4", "zstd"})
  void recordsOfAnySizeAndTimeComeBackFromAnyOffset(String compression) throws Exception {
    Random random = new Random(1);
    List<Event> events = new ArrayList<>();
    long offset = 0;
    for (int i = 0; i < 60_000; i++) {
      offset += i == 30_000 ? 1L << 33 : 1 + random.nextInt(2);
      events.add(
          new Event(
              offset,
              i % 997 == 0 ? -1 - random.nextInt(3) : random.nextLong(1L << 50),
              i % 3 == 0 ? null : "k".repeat(i % 7),
              i % 101 == 0 ? null : ("" + i).repeat(i == 20_000 ? 1_000_000 : i % 40)));
    }
    write(compression, 0, events);
    ArchiveFile file = requireNonNull(chain.find(0));
    assertThat(file.summary.groups()).hasSizeGreaterThan(3);

    for (int first : List.of(0, 20_000, 45_678)) {
      List<Event> read = new ArrayList<>();
      for (long at = events.get(first).offset; at <= offset; ) {
        Piece piece = file.read(at, Long.MAX_VALUE, 1);
        at = piece.next();
        read.addAll(eventsIn(piece));
      }
      read.removeIf(event -> event.offset < events.get(first).offset);
      assertThat(read).isEqualTo(events.subList(first, events.size()));
    }
    assertThat(eventsIn(file.read(0, events.get(45_678).offset, Long.MAX_VALUE)))
        .isEqualTo(events.subList(0, 45_678));
  }

  @Test
  void everyChangedByteAndEveryCutIsNoticed() {
    write("lz4", 0, List.of(new Event(0, 1, "key", "value"), new Event(1, 2, null, "more")));
    String name = chain.nameOf(0);
    byte[] intact = objects.read(name);

    for (int at = 0; at < intact.length; at++) {
      byte[] flipped = intact.clone();
      flipped[at] ^= (byte) (1 << (at % 8));
      for (byte[] wrong : List.of(flipped, Arrays.copyOf(intact, at))) {
        objects.objects.put(name, wrong);
        assertThatThrownBy(() -> requireNonNull(chain.find(0)).read(0, 2, 1))
            .as("byte " + at)
            .hasMessageContaining(name + " is damaged");
      }
    }
  }

  @Test
  void aFileIsFoundAmongManyInFewCalls() {
    for (long file = 0; file < 100_000; file++) {
      objects.objects.put(chain.nameOf(1000 * file), new byte[0]);
    }
    objects.objects.put(chain.folder() + "/notes.txt", new byte[0]);

    for (long offset :
        new long[] {0, 999, 1000, 999_999, 1_000_000, 54_321_000, 99_999_000, Long.MAX_VALUE}) {
      objects.calls.set(0);
      // The error of the empty file says which was found.
      assertThatThrownBy(() -> chain.lastUpTo(offset))
          .hasMessageContaining(chain.nameOf(Math.min(99_999, offset / 1000) * 1000));
      assertThat(objects.calls).hasValueLessThan(40);
    }
  }

  @ParameterizedTest
  @MethodSource("io.tidemark.connectors.MemoryStore#failures")
  void noFailureOfAnyCallMakesACursorPassOverRecords(RuntimeException failure) throws Exception {
    List<Event> events =
        LongStream.range(0, 40).mapToObj(at -> new Event(at, 1, null, "v" + at)).toList();
    Lists.partition(events, 2).forEach(file -> write("lz4", file.getFirst().offset, file));

    for (int call = 1; call == 1 || objects.calls.get() >= call - 1; call++) {
      objects.failAt(call, failure);
      ArchiveCursor cursor = new ArchiveCursor(List.of(chain), 3);
      List<Event> read = new ArrayList<>();
      int failures = 0;
      for (long at = 0; at < events.size(); ) {
        try {
          Piece piece =
              cursor.read(
                  at,
                  events.size(),
                  1 << 20,
                  new ReadingRights.Right(events.size(), null, events.size()));
          read.addAll(eventsIn(piece));
          at = piece.next();
        } catch (RuntimeException e) {
          assertThat(++failures).as("call %d: %s", call, e).isOne();
        }
      }
      assertThat(read).as("call %d", call).isEqualTo(events);
    }
  }

  private void write(String compression, long name, List<Event> events) {
    FileDraft draft = new FileDraft(3, 0, compression);
    for (Event event : events) {
      RawRecord record = new RawRecord();
      record.bytes =
          (requireNonNullElse(event.key, "") + requireNonNullElse(event.value, "")).getBytes(UTF_8);
      record.offset = event.offset;
      record.timeMillis = event.timeMillis;
      record.keyLength = event.key == null ? -1 : event.key.length();
      record.valueStart = Math.max(0, record.keyLength);
      record.valueLength = event.value == null ? -1 : event.value.length();
      draft.add(record);
    }
    FileSummary summary =
        new FileSummary(
            chain.nameOf(name),
            name,
            events.getLast().offset + 1,
            -1,
            name,
            null,
            0,
            0,
            0,
            false,
            draft.end());
    assertThat(objects.create(summary.name(), draft.toFile(summary))).isTrue();
  }

  /** Kafka's own reader unpacks them. */
  private static List<Event> eventsIn(Piece piece) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Piece.Batch batch : piece.batches()) {
      DefaultRecordBatch header = batch.header();
      ByteBuffer bytes = ByteBuffer.wrap(batch.records().opener().get().readAllBytes());
      for (int i = 0; i < header.countOrNull(); i++) {
        DefaultRecord record =
            DefaultRecord.readFrom(bytes, header.baseOffset(), header.baseTimestamp(), -1, null);
        events.add(
            new Event(
                record.offset(), record.timestamp(), text(record.key()), text(record.value())));
      }
    }
    return events;
  }

  private static @Nullable String text(@Nullable ByteBuffer bytes) {
    return bytes == null ? null : UTF_8.decode(bytes).toString();
  }
}
