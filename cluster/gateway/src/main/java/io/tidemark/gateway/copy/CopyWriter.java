package io.tidemark.gateway.copy;

import io.netty.buffer.ByteBuf;
import io.tidemark.gateway.format.BinaryFormat;
import io.tidemark.gateway.format.RowSize;
import io.tidemark.query.QueryMemory;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Column;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the rows of COPY TO. */
public final class CopyWriter {
  /** The characters that text format writes as a backslash and the letter at the same place. */
  static final String CONTROLS = "\b\f\n\r\t\u000b";

  static final String CONTROL_LETTERS = "bfnrtv";

  private static final String NUMBER_CHARACTERS = "0123456789-.NaInfity";

  private final CopyOptions options;
  private final List<Column> columns;
  private final Zone zone;
  private final BytesVector fields = newRowText();

  /** The bytes that keep a field from being written as it is, if it has one. */
  private final boolean[] special = new boolean[1 << Byte.SIZE];

  /** The columns whose texts can have no such byte. */
  private final boolean[] plain;

  private boolean hasSignature;

  public CopyWriter(CopyOptions options, List<Column> columns, Zone zone) {
    this.options = options;
    this.columns = columns;
    this.zone = zone;
    (options.csv() ? "\n\r" : CONTROLS).chars().forEach(control -> special[control] = true);
    IntStream.of('\\', options.delimiter(), CopyReader.BYTE_ORDER_MARK[0])
        .forEach(each -> special[each & 0xff] = true);
    special[options.quote() & 0xff] |= options.csv();
    plain = new boolean[columns.size()];
    for (int i = 0; i < plain.length; i++) {
      plain[i] =
          switch (columns.get(i).type().kind()) {
            case SMALLINT, INTEGER, BIGINT, NUMERIC ->
                NUMBER_CHARACTERS.chars().noneMatch(each -> special[each]);
            default -> false;
          };
    }
  }

  /** Returns a vector for the text of a result's row, which may take as much as one query. */
  public static BytesVector newRowText() {
    BytesVector text = new BytesVector();
    text.maxBytes = RowSize.MAX_BYTES;
    return text;
  }

  public List<Column> columns() {
    return columns;
  }

  public boolean isBinary() {
    return options.binary();
  }

  /** Writes what ends binary data. */
  public void writeTrailer(ByteBuf out) {
    writeSignatureOnce(out);
    out.writeShort(BinaryCopyReader.TRAILER);
  }

  /** Drivers expect it in one message with what follows. No flags are set, and no extension. */
  private void writeSignatureOnce(ByteBuf out) {
    if (!hasSignature) {
      out.writeBytes(BinaryCopyReader.SIGNATURE).writeInt(0).writeInt(0);
      hasSignature = true;
    }
  }

  private void writeBinary(Batch batch, int row, ByteBuf out) {
    writeSignatureOnce(out);
    int start = out.writerIndex();
    out.writeShort(columns.size());
    for (int i = 0; i < columns.size(); i++) {
      BinaryFormat.write(columns.get(i).type(), batch.column(i), row, out);
      RowSize.check(out.writerIndex() - start);
    }
  }

  public boolean hasHeader() {
    return options.header();
  }

  public void writeHeader(ByteBuf out) {
    fields.clear();
    columns.forEach(column -> fields.add(column.name()));
    writeLine(out);
  }

  /** Makes room for the text of the next row. */
  public void expect(int bytes) {
    fields.clear();
    fields.reserveBytes(options.binary() ? 0 : bytes);
  }

  public void writeRow(Batch batch, int row, ByteBuf out) {
    if (options.binary()) {
      writeBinary(batch, row, out);
      return;
    }
    fields.clear();
    long nullBytes = 0;
    // While no field needs care, the texts with the delimiters between them are the line.
    boolean isLine = options.isUtf8() && plain.length > 0;
    for (int i = 0; i < plain.length; i++) {
      int start = fields.used;
      TextFormat.format(columns.get(i).type(), batch.column(i), row, zone, fields);
      nullBytes += fields.isNull(i) ? options.nullText().length : 0;
      isLine = isLine && (fields.isNull(i) ? nullBytes == 0 : standsAsItIs(i, start));
      if (isLine) {
        fields.reserveBytes(1);
        fields.data[fields.used++] = i == plain.length - 1 ? (byte) '\n' : options.delimiter();
      }
    }
    if (isLine) {
      out.writeBytes(fields.data, 0, fields.used);
      fields.clearAndShrink();
      return;
    }
    QueryMemory.DETACHED.checkFits(nullBytes);
    writeLine(out);
  }

  private boolean standsAsItIs(int field, int start) {
    int end = fields.used;
    for (int at = plain[field] ? end : start; at < end; at++) {
      if (special[fields.data[at] & 0xff]) {
        return false;
      }
    }
    return fields.lengths[field] == end - start && !options.meansNull(fields.data, start, end);
  }

  private void writeLine(ByteBuf out) {
    int start = out.writerIndex();
    writeUtf8Line(out);
    if (options.isUtf8()) {
      return;
    }
    String line = out.toString(start, out.writerIndex() - start, StandardCharsets.UTF_8);
    byte[] encoded = line.getBytes(options.encoding());
    // Some encoders write a look-alike without an error, such as a backslash for the yen sign.
    int lost =
        Arrays.mismatch(line.toCharArray(), new String(encoded, options.encoding()).toCharArray());
    if (lost >= 0) {
      throw new SqlException(
          SqlState.UNTRANSLATABLE_CHARACTER,
          "the character \"%c\" has no equivalent in encoding \"%s\"; replace it, or leave ENCODING out"
              .formatted(line.codePointAt(lost), options.encoding()));
    }
    out.writerIndex(start).writeBytes(encoded);
  }

  private void writeUtf8Line(ByteBuf out) {

    for (int i = 0; i < fields.size; i++) {
      if (i > 0) {
        out.writeByte(options.delimiter());
      }
      if (fields.isNull(i)) {
        out.writeBytes(options.nullText());
      } else if (options.csv()) {
        writeCsv(fields.starts[i], fields.starts[i] + fields.lengths[i], out);
      } else {
        writeText(fields.starts[i], fields.starts[i] + fields.lengths[i], out);
      }
    }
    out.writeByte('\n');
    fields.clearAndShrink();
  }

  private void writeText(int from, int to, ByteBuf out) {
    for (int at = from; at < to; at++) {
      byte b = fields.data[at];
      int control = b < ' ' ? CONTROLS.indexOf(b) : -1;
      if (control >= 0
          || (at == from && startsWithMark(from, to))
          || b == '\\'
          || b == options.delimiter()) {
        out.writeByte('\\');
      }
      out.writeByte(control >= 0 ? CONTROL_LETTERS.charAt(control) : b);
    }
  }

  private void writeCsv(int from, int to, ByteBuf out) {
    if (!needsQuotes(from, to)) {
      out.writeBytes(fields.data, from, to - from);
      return;
    }
    out.writeByte(options.quote());
    for (int at = from; at < to; at++) {
      byte b = fields.data[at];
      if (b == options.quote() || b == options.escape()) {
        out.writeByte(options.escape());
      }
      out.writeByte(b);
    }
    out.writeByte(options.quote());
  }

  /** Unprotected at the start of the data, it would be read as a byte-order mark and dropped. */
  private boolean startsWithMark(int from, int to) {
    byte[] mark = CopyReader.BYTE_ORDER_MARK;
    return Arrays.equals(fields.data, from, Math.min(to, from + mark.length), mark, 0, mark.length);
  }

  private boolean needsQuotes(int from, int to) {
    for (int at = from; at < to; at++) {
      byte b = fields.data[at];
      if (b == options.delimiter() || b == options.quote() || b == '\n' || b == '\r') {
        return true;
      }
    }
    return startsWithMark(from, to)
        || options.meansNull(fields.data, from, to)
        || (fields.size == 1 && CopyReader.isEndMarker(fields.data, from, to));
  }
}
