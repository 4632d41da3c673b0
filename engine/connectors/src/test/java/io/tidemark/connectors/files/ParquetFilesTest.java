package io.tidemark.connectors.files;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.connectors.MemoryStore;
import io.tidemark.connectors.RealSurroundings;
import io.tidemark.connectors.json.ValueParser;
import io.tidemark.connectors.parquet.ColumnFiller;
import io.tidemark.connectors.parquet.DecodedRows;
import io.tidemark.connectors.parquet.FileColumns;
import io.tidemark.connectors.parquet.GroupRows;
import io.tidemark.connectors.parquet.PagesTooLarge;
import io.tidemark.connectors.parquet.ParquetFooter;
import io.tidemark.connectors.parquet.ParquetInput;
import io.tidemark.connectors.parquet.ParquetOutput;
import io.tidemark.connectors.parquet.RowShape;
import io.tidemark.plan.catalog.FilePlace;
import io.tidemark.plan.source.FileCopies;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.runtime.ObjectStoreFailure;
import io.tidemark.types.Batch;
import io.tidemark.types.Column;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Util;
import org.apache.parquet.schema.MessageTypeParser;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFilesTest {
  private static final Map<String, String> FILE =
      Map.of("format", "parquet", "url", "file:///lake/0.parquet");
  private static final List<Column> COLUMNS =
      List.of(
          new Column("id", SqlType.BIGINT),
          new Column("note", SqlType.TEXT),
          new Column("tags", SqlType.arrayOf(SqlType.INTEGER)));
  private static final List<SqlType> TYPES = COLUMNS.stream().map(Column::type).toList();
  private static final List<Vector> NULLS =
      TYPES.stream().map(type -> TextFormat.parse(type, null)).toList();

  @AutoClose private final RealSurroundings node = new RealSurroundings();
  private final MemoryStore store = node.objectStore(FILE);
  private final ParquetCopies copies = new ParquetCopies(node);

  @Test
  void noDamageChangesARowOrEscapesAsAnythingButAnErrorThatNamesTheFile() {
    List<String> rows = write(40);
    byte[] whole = requireNonNull(store.objects.get("0.parquet"));
    int footer =
        whole.length
            - 8
            - ByteBuffer.wrap(whole).order(ByteOrder.LITTLE_ENDIAN).getInt(whole.length - 8);
    int refused = 0;
    for (int at = 0; at < whole.length; at++) {
      for (byte[] damaged :
          List.of(flipped(whole, at, 1), flipped(whole, at, 0xFF), Arrays.copyOf(whole, at))) {
        store.objects.put("0.parquet", damaged);
        try {
          List<String> read = read();
          // Parquet has no checksum for the footer, where a column may get another name.
          assertThat(at < footer ? read : rows).as("byte %d", at).isEqualTo(rows);
        } catch (SqlException e) {
          assertThat(e).hasMessageContaining("/lake/0.parquet");
          refused++;
        }
      }
    }
    assertThat(refused).isGreaterThan(2 * whole.length);
  }

  @Test
  void aGroupCanBeBegunAtAnyRowAndHoldsOnlyAPageOfEachColumn() {
    List<String> rows = write(45_000);
    FileFolder folder = new FileFolder(FilePlace.of("test", FILE), store);
    FileColumns file =
        new FileColumns(
            folder.open(folder.listWhole().getFirst(), _ -> {}),
            new RowShape(COLUMNS, NULLS, ValueParser.DEFAULT));
    for (int first : new int[] {0, 1, 4096, 19_999, 20_000, 20_001, 44_999}) {
      AtomicLong held = new AtomicLong();
      GroupRows group =
          GroupRows.open(
              file,
              0,
              first,
              BitSet.valueOf(new long[] {0b111}),
              false,
              change -> assertThat(held.addAndGet(change)).isLessThan(5 << 20));
      List<String> read = new ArrayList<>();
      while (group.hasNext()) {
        DecodedRows next = group.next();
        add(new Batch(next.columns(), next.size()), read);
      }
      assertThat(read).isEqualTo(rows.subList(first, rows.size()));
    }
  }

  @Test
  void aColumnIsFetchedOnlyIfItIsWantedOrCouldRejectARow() {
    var _ = write(45_000);
    FileFolder folder = new FileFolder(FilePlace.of("test", FILE), store);
    ParquetInput input = folder.open(folder.listWhole().getFirst(), _ -> {});

    // The footer shows that all ids fit an integer, and that some are too large for a smallint.
    assertThat(fetches(input, new Column("id", SqlType.INTEGER), true)).isZero();
    assertThat(fetches(input, new Column("id", SqlType.SMALLINT), true)).isPositive();
    assertThat(fetches(input, new Column("note", SqlType.TEXT), true)).isPositive();
    assertThat(fetches(input, new Column("note", SqlType.TEXT), false)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeated int32 tags;",
        "required group tags (LIST) { repeated int32 array; }",
        "required group tags (LIST) { repeated group bag { required int32 array_element; } }"
      })
  void theListsOfOlderWritersAreArrays(String field) {
    ParquetOutput out =
        new ParquetOutput(MessageTypeParser.parseMessageType("message m { " + field + " }"));
    ColumnFiller[] columns = ColumnFiller.allOf(out);
    columns[0].add(0, 1);
    columns[0].add(1, 2);
    columns[0].addNull(0, 0);
    columns[0].add(0, 3);
    ColumnFiller.endGroup(out, columns, 3);
    store.objects.put("0.parquet", out.finish(Map.of()));

    assertThat(read())
        .map(row -> row.replaceAll(".*(\\{.*}).*", "$1"))
        .containsExactly("{1,2}", "{}", "{3}");
  }

  @Test
  void whatPolarsStatesWronglyIsNoDamage() throws IOException {
    try (FileCopies.Output out =
        copies.write(FILE, List.of(new Column("id", SqlType.DOUBLE)), _ -> {})) {
      out.add(new Batch(new Vector[] {TextFormat.parse(SqlType.DOUBLE, "7")}, 1));
      out.finish();
    }
    byte[] file = requireNonNull(store.objects.get("0.parquet"));
    int start = file.length - ParquetFooter.lengthIn(file);
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, file.length));
    byte[] bound = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN).putDouble(3).array();
    footer
        .row_groups
        .getFirst()
        .columns
        .getFirst()
        .meta_data
        .setStatistics(new Statistics().setNull_count(2).setMin_value(bound).setMax_value(bound));

    putWithFooter(file, start, footer);
    assertThatThrownBy(this::read).hasMessageContaining("is damaged");
    putWithFooter(file, start, footer.setCreated_by("Polars"));
    assertThat(read()).singleElement().asString().contains("7");
  }

  private void putWithFooter(byte[] file, int start, FileMetaData footer) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(file, 0, start);
    Util.writeFileMetaData(footer, bytes);
    bytes.write(
        ByteBuffer.allocate(4).order(ByteOrder.LITTLE_ENDIAN).putInt(bytes.size() - start).array());
    bytes.write(file, 0, 4);
    store.objects.put("0.parquet", bytes.toByteArray());
  }

  @Test
  void aJobThatCommitsDuringAListingIsLoadedWhole() {
    for (String name : List.of("A.parquet", "C.parquet", "D.parquet", "_temporary/B.parquet")) {
      store.objects.put(name, new byte[1]);
    }
    store.atCall =
        call -> {
          if (call == 2) {
            store.objects.put("B.parquet", store.objects.remove("_temporary/B.parquet"));
          }
        };
    FilePlace lake = FilePlace.of("test", Map.of("url", "file:///lake/"));

    assertThat(new FileFolder(lake, store).listWhole()).hasSize(4);
  }

  @Test
  void aBugInAStoreIsNoDamageOfAFile() {
    var _ = write(1);
    FileFolder folder = new FileFolder(FilePlace.of("test", FILE), store);
    ObjectStore.Version object = folder.listWhole().getFirst();
    store.atCall =
        _ -> {
          throw new NullPointerException("a key is blank");
        };

    assertThatThrownBy(() -> folder.open(object, _ -> {}))
        .isInstanceOfSatisfying(ObjectStoreFailure.class, e -> assertThat(e.isLoss()).isFalse());
  }

  @Test
  void onlyTheOldestReaderOverdrawsAndNoneTakesTheWholeHeap() {
    ReadingRoom room = new ReadingRoom(new MemoryPool(400));
    ReadingRoom.Seat first = room.seat();
    ReadingRoom.Seat second = room.seat();
    first.accept(50);
    second.accept(50);
    first.accept(500);

    assertThatThrownBy(() -> second.accept(1))
        .isInstanceOfSatisfying(PagesTooLarge.class, e -> assertThat(e.isForGood()).isFalse());
    assertThatThrownBy(() -> first.accept(500))
        .isInstanceOfSatisfying(PagesTooLarge.class, e -> assertThat(e.isForGood()).isTrue());
    first.close();
    assertThat(second.tryReserve(600)).isTrue();
  }

  private int fetches(ParquetInput input, Column unwanted, boolean checksAll) {
    int before = store.calls.get();
    RowShape shape =
        new RowShape(
            List.of(unwanted),
            List.of(TextFormat.parse(unwanted.type(), null)),
            ValueParser.DEFAULT);
    var _ =
        GroupRows.open(new FileColumns(input, shape), 0, 0, new BitSet(), checksAll, _ -> {})
            .next();
    return store.calls.get() - before;
  }

  private static byte[] flipped(byte[] whole, int at, int bits) {
    byte[] copy = whole.clone();
    copy[at] ^= (byte) bits;
    return copy;
  }

  private List<String> write(int count) {
    Vector[] vectors = Batch.vectorsOf(TYPES);
    SplittableRandom random = new SplittableRandom(1);
    for (int row = 0; row < count; row++) {
      TextFormat.parse(TYPES.get(0), "" + row, vectors[0]);
      TextFormat.parse(
          TYPES.get(1), row % 5 == 0 ? null : Long.toHexString(random.nextLong()), vectors[1]);
      TextFormat.parse(
          TYPES.get(2), row % 3 == 0 ? "{}" : "{1,NULL,%d}".formatted(row % 7), vectors[2]);
    }
    Batch batch = new Batch(vectors, count);
    try (FileCopies.Output out = copies.write(FILE, COLUMNS, _ -> {})) {
      out.add(batch);
      out.finish();
    }
    List<String> rows = new ArrayList<>();
    add(batch, rows);
    return rows;
  }

  private List<String> read() {
    List<String> rows = new ArrayList<>();
    try (FileCopies.Input in = copies.read(FILE, COLUMNS, List.of(0, 1, 2), NULLS)) {
      for (Batch batch = in.next(); batch != null; batch = in.next()) {
        add(batch, rows);
      }
    }
    return rows;
  }

  private static void add(Batch batch, List<String> rows) {
    IntStream.range(0, batch.size())
        .forEach(row -> rows.add(TextFormat.formatRow(TYPES, batch.columns(), row)));
  }
}
