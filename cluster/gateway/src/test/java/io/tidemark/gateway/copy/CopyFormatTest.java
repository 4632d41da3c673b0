package io.tidemark.gateway.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyFormatTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("a", SqlType.TEXT), new Column("b", SqlType.TEXT));
  private static final Relation.Table TABLE =
      new Relation.Table(
          new RelationId(1000), RelationHeader.inPublic("t"), COLUMNS, List.of(), List.of());
  private static final Map<String, String> TEXT = Map.of();
  private static final Map<String, String> CSV = Map.of("format", "csv");

  @Test
  void readsTheEscapesOfTextFormat() {
    assertThat(read(TEXT, "\\N\t\\\\N\r\n\\101\\x42\\t\t\\q\n\\.\n\n"))
        .containsExactly(null, "\\N", "AB\t", "q");
  }

  @Test
  void csvTellsNullFromEmptyText() {
    assertThat(read(CSV, ",\"\"\n\"a,\"\"\n\",x\"y\"z")).containsExactly(null, "", "a,\"\n", "xyz");
  }

  @Test
  void onlyColumnsOutsideTheListGetTheirDefaults() {
    Vector fallback = TextFormat.parse(SqlType.TEXT, "default");
    List<String> values = new ArrayList<>();
    CopyReader reader =
        new CopyReader(
            CopyOptions.of(TEXT),
            new CopiedRows(TABLE, List.of(1), List.of(fallback, fallback), addingTo(values)),
            Zone.UTC);
    reader.read("\\N\nx\n".getBytes(StandardCharsets.UTF_8));
    reader.finish();
    assertThat(values).containsExactly("default", null, "default", "x");
  }

  @Test
  void rowsWithALongDefaultComeInSmallBatches() {
    Vector fallback = TextFormat.parse(SqlType.TEXT, "x".repeat(100_000));
    List<Integer> sizes = new ArrayList<>();
    new CopyReader(
            CopyOptions.of(TEXT),
            new CopiedRows(
                TABLE, List.of(1), List.of(fallback, fallback), b -> sizes.add(b.size())),
            Zone.UTC)
        .read("x\n".repeat(9).getBytes(StandardCharsets.UTF_8));
    assertThat(sizes).containsExactly(3, 3, 3);
  }

  @Test
  void namesTheLineThatIsWrong() {
    assertThatThrownBy(() -> read(CSV, "x,y\nc\n"))
        .hasMessage("missing data for column \"b\": the line has 1 of 2 fields (COPY t, line 2)");
    assertThatThrownBy(() -> read(CSV, "\"x\ny\",z\r\n\r\nc;d\r\n"))
        .hasMessageEndingWith("it may need DELIMITER ';' (COPY t, line 4)");
    assertThatThrownBy(() -> read(CSV, "a,b,c\n")).hasMessageStartingWith("extra data");
    assertThatThrownBy(() -> read(CSV, "a,\"b\n")).hasMessageStartingWith("unterminated");
  }

  @Test
  void aByteOrderMarkAndBlankLinesAreNoData() {
    assertThat(read(CSV, "\uFEFF\"x\",y\r\n \r\n,\r\n\r\n")).containsExactly("x", "y", null, null);
  }

  @Test
  void aHeaderIsNeverLoadedOrTakenForAnotherOrder() {
    assertThat(read(withHeader("true"), "first,second\nx,y")).containsExactly("x", "y");
    assertThat(read(withHeader("false"), "a,b")).containsExactly("a", "b");
    assertThatThrownBy(() -> read(CSV, "A,B\nx,y")).hasMessageContaining("this line is a header");
    assertThatThrownBy(() -> read(withHeader("true"), "Title,\na,b\nx,y"))
        .hasMessageEndingWith("line 2)");
    assertThatThrownBy(() -> read(withHeader("true"), "b,a\ny,x"))
        .hasMessageStartingWith("the header has (b, a)");
    assertThatThrownBy(() -> read(withHeader("match"), "a,c\nx,y"))
        .hasMessageStartingWith("the header has (a, c)");
  }

  @Test
  void aHeaderMayNotPutOneColumnsNameOverAnother() {
    assertThatThrownBy(() -> read(withHeader("true"), "b,other\ny,x"))
        .hasMessageStartingWith("the header has (b, other)");
  }

  @Test
  void rowsAreNeitherDroppedNorSplitInSilence() {
    assertThatThrownBy(() -> read(CSV, "x,y\n\\.\nz,w\n"))
        .hasMessageContainingAll("data follows the end marker", "line 3");
    assertThatThrownBy(() -> read(CSV, "x,y\nz,w\rv,u\n"))
        .hasMessageContainingAll("lone carriage return", "line 2");
    assertThat(read(CSV, "x,y\rz,w\r")).containsExactly("x", "y", "z", "w");
  }

  @Test
  void aFileOfAnotherKindNeverLoadsAsNoRows() {
    Map<String, String> header = withHeader("true");
    // psql sends a line only up to its first NUL.
    assertThatThrownBy(() -> read(header, HexFormat.of().parseHex("fffe73")))
        .hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> read(header, "a,b".getBytes(StandardCharsets.UTF_16LE)))
        .hasMessageStartingWith("invalid byte sequence");
    for (String data : List.of("s", "[{\"a\": 1, \"b\": 2}]", "a,b\u2028x,y\u2028")) {
      assertThatThrownBy(() -> read(header, data)).hasMessageContaining("taken for its header");
    }
    assertThatThrownBy(() -> read(header, "")).hasMessageContaining("lacks even its header");
    for (String empty : List.of("a,b", "first,second\n")) {
      assertThat(read(header, empty)).isEmpty();
    }
  }

  @Test
  void strayQuotesJoinNoRows() {
    for (String data : List.of("x,12\" pipe\ny,6\" pipe\n", "x,\"open\ny,\"again\n")) {
      assertThatThrownBy(() -> read(CSV, data))
          .hasMessageContainingAll("joins this line", "line 1");
    }
    assertThat(read(CSV, "x, \"y\nz\"")).containsExactly("x", " y\nz");
  }

  @ParameterizedTest
  @CsvSource({"WIN1252, 80f6, €ö", "iso-8859-15, a4, €", "Shift_JIS, 955c, 表"})
  void readsAndWritesADeclaredEncoding(String encoding, String hex, String text) {
    Map<String, String> options = Map.of("encoding", encoding);
    byte[] data = HexFormat.of().parseHex(hex + "09" + hex + "0a");
    assertThat(read(options, data)).containsExactly(text, text);
    Vector value = TextFormat.parse(SqlType.TEXT, text);
    assertThat(write(options, new Batch(new Vector[] {value, value}, 1))).isEqualTo(data);
  }

  @Test
  void whatAnEncodingLacksIsAnError() {
    Map<String, String> western = Map.of("encoding", "win1252");
    assertThatThrownBy(() -> read(western, HexFormat.of().parseHex("090a81090a")))
        .hasMessageContainingAll("invalid byte sequence", "line 2");
    assertThatThrownBy(() -> read(Map.of("encoding", "sjis"), HexFormat.of().parseHex("0995")))
        .hasMessageStartingWith("invalid byte sequence");
    assertThatThrownBy(() -> read(western, "\uFEFFx\ty")).hasMessageContaining("mark of UTF-8");
    Vector value = TextFormat.parse(SqlType.TEXT, "表");
    assertThatThrownBy(() -> write(western, new Batch(new Vector[] {value, value}, 1)))
        .hasMessageContaining("no equivalent");
  }

  @Test
  void noCharacterIsWrittenAsAnother() {
    // In SJIS the yen sign would become a backslash, and this value a NULL.
    Vector value = TextFormat.parse(SqlType.TEXT, "¥N");
    assertThatThrownBy(
            () -> write(Map.of("encoding", "sjis"), new Batch(new Vector[] {value, value}, 1)))
        .hasMessageContaining("no equivalent");
  }

  @Test
  void aLineOfJsonIsNoHeaderEvenIfItsCommasFit() {
    for (String data :
        List.of("{\"error\": \"denied\", \"code\": 403}\n", "[{\"a\":1,\"b\":2}]\n")) {
      assertThatThrownBy(() -> read(withHeader("true"), data))
          .hasMessageContaining("taken for its header");
    }
    assertThat(read(withHeader("true"), "[first],[second]\n")).isEmpty();
  }

  @Test
  void aRespelledHeaderIsCheckedForItsOrder() {
    BytesVector header = new BytesVector();
    List.of("Last Name", "firstName").forEach(header::add);
    assertThatThrownBy(
            () -> new Headings(List.of("first_name", "last_name")).checkHeader(header, false))
        .hasMessageStartingWith("the header has");
  }

  private static Map<String, String> withHeader(String value) {
    return Map.of("format", "csv", "header", value);
  }

  @Test
  void readsBackWhatItWrote() {
    Random random = new Random(1);
    List<String> pieces =
        List.of("", "a", "é", "\\", "N", ".", "\"", "'", ",", "\t", "\n", "\r", "|");
    Map<String, String> odd =
        Map.of(
            "format",
            "csv",
            "quote",
            "'",
            "escape",
            "\\",
            "null",
            "N",
            "delimiter",
            "|",
            "header",
            "true");
    for (Map<String, String> options : List.of(TEXT, CSV, odd)) {
      List<String> values = new ArrayList<>();
      Vector[] columns = Batch.vectorsOf(TABLE.types());
      for (int i = 0; i < 6000; i++) {
        String text =
            random.ints(3, 0, pieces.size()).mapToObj(pieces::get).collect(Collectors.joining());
        values.add(random.nextInt(10) == 0 ? null : text);
        TextFormat.parse(SqlType.TEXT, values.getLast(), columns[i % 2]);
      }
      assertThat(read(options, write(options, new Batch(columns, 3000)))).isEqualTo(values);
    }
  }

  private static byte[] write(Map<String, String> options, Batch rows) {
    CopyWriter writer = new CopyWriter(CopyOptions.of(options), COLUMNS, Zone.UTC);
    ByteBuf out = Unpooled.buffer();
    if (writer.hasHeader()) {
      writer.writeHeader(out);
    }
    for (int row = 0; row < rows.size(); row++) {
      writer.writeRow(rows, row, out);
    }
    return ByteBufUtil.getBytes(out);
  }

  private static List<String> read(Map<String, String> options, String data) {
    return read(options, data.getBytes(StandardCharsets.UTF_8));
  }

  /** Feeds the data one byte at a time, and returns all fields row by row. */
  private static List<String> read(Map<String, String> options, byte[] data) {
    List<String> values = new ArrayList<>();
    CopyReader reader =
        new CopyReader(
            CopyOptions.of(options),
            new CopiedRows(TABLE, List.of(0, 1), List.of(), addingTo(values)),
            Zone.UTC);
    for (byte b : data) {
      reader.read(new byte[] {b});
    }
    reader.finish();
    return values;
  }

  private static Consumer<Batch> addingTo(List<String> values) {
    return batch -> {
      for (int i = 0; i < 2 * batch.size(); i++) {
        values.add(TextFormat.format(SqlType.TEXT, batch.column(i % 2), i / 2));
      }
    };
  }
}
