package io.tidemark.fuzz;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tidemark.gateway.copy.CopiedRows;
import io.tidemark.gateway.copy.CopyInput;
import io.tidemark.gateway.copy.CopyOptions;
import io.tidemark.gateway.copy.CopyWriter;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.RelationHeader;
import io.tidemark.types.Column;
import io.tidemark.types.RelationId;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import io.tidemark.types.text.Zone;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the data of COPY, with the options and the columns that the first byte names. The rows must
 * be PostgreSQL's, must not depend on where chunks end, and must survive being written.
 */
final class CopyTarget {
  private static final List<Map<String, String>> DIALECTS =
      List.of(
          Map.of("format", "text"),
          Map.of("format", "csv", "header", "false"),
          Map.of("format", "csv", "header", "true"),
          Map.of("format", "csv", "escape", "\\", "null", "N", "delimiter", ";"));

  private static final byte[] SIGNATURE =
      "PGCOPY\n\377\r\n\0".getBytes(StandardCharsets.ISO_8859_1);

  private CopyTarget() {}

  static void check(byte[] input) {
    int choice = Math.floorMod(input[0] - '0', 2 * DIALECTS.size());
    Map<String, String> dialect = DIALECTS.get(choice / 2);
    List<Column> columns =
        Stream.of("first", "second")
            .limit(1 + choice % 2)
            .map(name -> new Column(name, SqlType.TEXT))
            .toList();
    check(dialect, columns, Arrays.copyOfRange(input, 1, input.length));
  }

  /** The first byte names the first column's type. The signature is put in front of the rest. */
  static void checkBinary(byte[] input) {
    check(
        Map.of("format", "binary"),
        List.of(new Column("first", ValueTarget.typeOf(input)), new Column("second", SqlType.TEXT)),
        Bytes.concat(SIGNATURE, Arrays.copyOfRange(input, 1, input.length)));
  }

  private static void check(Map<String, String> dialect, List<Column> columns, byte[] data) {
    CopyOptions options = CopyOptions.of(dialect);
    ByteBuf written = Unpooled.buffer();
    var rows = read(options, columns, data, data.length, written);
    Target.expectEqual(
        "a byte at a time", rows, read(options, columns, data, 1, Unpooled.buffer()));
    if (rows.isEmpty()) {
      return;
    }
    byte[] again = ByteBufUtil.getBytes(written);
    Target.expectEqual(
        "written and read", rows, read(options, columns, again, again.length, Unpooled.buffer()));
    // PostgreSQL takes a byte-order mark for data, and a blank first line for the header.
    String text = Target.text(data, 0);
    if (columns.getFirst().type().equals(SqlType.TEXT)
        && !text.startsWith("\uFEFF")
        && !(dialect.containsValue("true") && text.lines().limit(1).allMatch(String::isBlank))) {
      Postgres.copy(columns.size(), dialect, data)
          .ifPresent(theirs -> Target.expectEqual("PostgreSQL", theirs, rows.get()));
    }
  }

  private static Optional<List<List<@Nullable String>>> read(
      CopyOptions options, List<Column> columns, byte[] data, int chunkBytes, ByteBuf written) {
    Relation.Table table =
        new Relation.Table(
            new RelationId(1000), RelationHeader.inPublic("t"), columns, List.of(), List.of());
    CopyWriter writer = new CopyWriter(options, columns, Zone.UTC);
    if (writer.hasHeader()) {
      writer.writeHeader(written);
    }
    List<List<@Nullable String>> rows = new ArrayList<>();
    CopyInput reader =
        options.reader(
            new CopiedRows(
                table,
                IntStream.range(0, columns.size()).boxed().toList(),
                List.of(),
                batch -> {
                  rows.addAll(ValueTarget.texts(table.types(), batch));
                  IntStream.range(0, batch.size())
                      .forEach(row -> writer.writeRow(batch, row, written));
                }),
            Zone.UTC);
    try {
      for (int at = 0; at < data.length; at += chunkBytes) {
        reader.read(Arrays.copyOfRange(data, at, at + chunkBytes));
      }
      reader.finish();
      if (writer.isBinary()) {
        writer.writeTrailer(written);
      }
      return Optional.of(rows);
    } catch (SqlException refusal) {
      Target.expectEqual("the error names a line", true, refusal.getMessage().contains(", line "));
      return Optional.empty();
    }
  }
}
