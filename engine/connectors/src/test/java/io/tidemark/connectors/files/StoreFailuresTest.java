package io.tidemark.connectors.files;

import static io.tidemark.testkit.Waiting.eagerly;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.connectors.MemoryStore;
import io.tidemark.connectors.OffsetSet;
import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.SourceOptions;
import io.tidemark.connectors.SourceReader;
import io.tidemark.connectors.parquet.ColumnFiller;
import io.tidemark.connectors.parquet.ParquetOutput;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.plan.source.SourceGaps;
import io.tidemark.plan.source.WantedColumns;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.LongVector;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each call of the store fails in turn. Only the catalog makes a source go without a file. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoreFailuresTest {
  private static final String FAILURES = "io.tidemark.connectors.MemoryStore#failures";

  /** The second file is fetched in parts, and the third is a gap of the replay. */
  private static final long[] ENDS = {10, 50_000, 50_010, 50_020};

  private static final Relation.Source EMPTY =
      new Relation.Source(
          new RelationId(1000),
          RelationHeader.inPublic("orders"),
          List.of(new Column("id", SqlType.BIGINT)),
          List.of(),
          Map.of("url", "file:///lake/", "format", "parquet", "partitions", "1"),
          false);

  @AutoClose private final RealSurroundings node = new RealSurroundings();
  private final MemoryStore store = node.objectStore(Map.of());
  private final Relation.Source listed;

  StoreFailuresTest() {
    for (int file = 0; file < ENDS.length; file++) {
      write(file);
    }
    listed = EMPTY.withFiles(requireNonNull(look(EMPTY).files()));
  }

  @ParameterizedTest
  @MethodSource(FAILURES)
  void aLookHasAllFilesOrSaysWhyNot(RuntimeException failure) {
    for (int call = 1; call == 1 || store.calls.get() >= call - 1; call++) {
      store.failAt(call, failure);
      FileSurvey.Result result;
      try {
        result = look(EMPTY);
      } catch (RuntimeException e) {
        assertThat(e).hasMessageContaining(failure.getMessage());
        continue;
      }
      if (result.failure() == null) {
        assertThat(result.files()).as("call %d", call).isEqualTo(listed.files());
      }
    }
  }

  @ParameterizedTest
  @MethodSource(FAILURES)
  void aLiveReaderWaitsAndThenHasAllRows(RuntimeException failure) {
    for (int call = 1; call == 1 || store.calls.get() >= call - 1; call++) {
      store.failAt(call, failure);
      Rows rows = new Rows(false, new ArrayList<>());
      assertThat(read(OffsetSet.NONE, rows)).as("call %d", call).isTrue();
      assertThat(rows.ids).isEqualTo(ids(LongStream.range(0, ENDS[3])));
    }
  }

  @ParameterizedTest
  @MethodSource(FAILURES)
  void aReplayFailsOrHasAllRowsButItsGaps(RuntimeException failure) {
    OffsetSet gaps = OffsetSet.of(List.of(new SourceGaps.Gap(0, ENDS[1], ENDS[2])));
    List<Long> all = ids(LongStream.range(0, ENDS[3]).filter(at -> gaps.past(0, at) == at));
    for (int call = 1; call == 1 || store.calls.get() >= call - 1; call++) {
      store.failAt(call, failure);
      Rows rows = new Rows(true, new ArrayList<>());
      if (read(gaps, rows)) {
        assertThat(rows.ids).as("call %d", call).isEqualTo(all);
      } else {
        assertThat(store.calls).hasValueGreaterThanOrEqualTo(call);
      }
    }
  }

  /** Returns whether the reader has come to the end. */
  private boolean read(OffsetSet gaps, Rows rows) {
    FilesSource source = sourceOf(listed);
    try (SourceReader reader =
        new FilesConnector(source)
            .reader(node, new WantedColumns(BitSet.valueOf(new long[] {1})))) {
      reader.leaveOut(gaps);
      reader.seek(source.identity(), 0, 0);
      eagerly()
          .until(() -> {
            if (reader.poll(Integer.MAX_VALUE, rows) == 0) {
              node.skip(Duration.ofSeconds(1));
            }
            return reader.position(0) >= ENDS[3] || reader.failure().isPresent();
          });
      return reader.failure().isEmpty();
    }
  }

  private FileSurvey.Result look(Relation.Source source) {
    FilesSource files = sourceOf(source);
    try (ListRoom.Claim room = ListRoom.of(node).claim(files.place())) {
      return new FileSurvey(files, room, node)
          .look(FileLog.of(source.files(), 1), new long[1], 2000, false, () -> false);
    }
  }

  private static FilesSource sourceOf(Relation.Source source) {
    return FilesSource.of(source, new SourceOptions(source.options()));
  }

  private void write(int file) {
    ParquetOutput out =
        new ParquetOutput(MessageTypeParser.parseMessageType("message m { required int64 id; }"));
    ColumnFiller[] columns = ColumnFiller.allOf(out);
    List<Long> ids = ids(LongStream.range(file == 0 ? 0 : ENDS[file - 1], ENDS[file]));
    ids.forEach(id -> columns[0].add(0, id));
    ColumnFiller.endGroup(out, columns, ids.size());
    store.objects.put(file + ".parquet", out.finish(Map.of()));
  }

  /** They do not compress. */
  private static List<Long> ids(LongStream offsets) {
    return offsets.mapToObj(at -> new SplittableRandom(at).nextLong()).toList();
  }

  private record Rows(boolean isReplay, List<Long> ids) implements SourceReader.Sink {
    @Override
    public void events(Batch events) {
      LongStream.of(((LongVector) events.columns()[0]).values)
          .limit(events.size())
          .forEach(ids::add);
    }

    @Override
    public void rejected(int partition, long offset, String reason, byte[] payload) {
      throw new AssertionError(reason);
    }
  }
}
