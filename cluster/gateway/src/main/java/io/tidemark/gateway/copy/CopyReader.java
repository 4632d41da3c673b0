package io.tidemark.gateway.copy;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import io.tidemark.types.SqlType;
import io.tidemark.types.Utf8;
import io.tidemark.types.Vector;
import io.tidemark.types.text.DateSpellings;
import io.tidemark.types.text.TextFormat;
import io.tidemark.types.text.Zone;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the data of COPY FROM as text or CSV. */
public final class CopyReader implements CopyInput {
  static final int MAX_LINE_BYTES = 16 << 20;
  static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  /** Each encoding's byte-order mark. Those of UTF-32 begin with a NUL, or as UTF-16's does. */
  private static final Map<Charset, byte[]> MARKS =
      Stream.of(StandardCharsets.UTF_8, StandardCharsets.UTF_16LE, StandardCharsets.UTF_16BE)
          .collect(Collectors.toUnmodifiableMap(encoding -> encoding, "\uFEFF"::getBytes));

  /** A title and a few notes may stand above a spreadsheet's header. */
  private static final int ROWS_THAT_MAY_BE_HEADERS = 10;

  private final CopyOptions options;
  private final CopiedRows rows;
  private final Zone zone;
  private final FieldSplitter splitter;
  private final Headings headings;
  private final @Nullable Transcoder transcoder;
  private final ByteBuffer firstBytes = ByteBuffer.allocate(BYTE_ORDER_MARK.length);

  private byte[] line = new byte[256];
  private int length;
  private long linesRead;
  private int breaksInQuotes;
  private boolean sawHeader;
  private boolean headerIsOdd;
  private boolean finishing;
  private boolean quoted;
  private boolean escaped;
  private boolean afterCarriageReturn;
  private boolean sawLineFeed;
  private boolean sawLoneCarriageReturn;
  private boolean sawEndMarker;

  public CopyReader(CopyOptions options, CopiedRows rows, Zone zone) {
    this.options = options;
    this.rows = rows;
    this.zone = zone;
    splitter = new FieldSplitter(options);
    transcoder = options.isUtf8() ? null : new Transcoder(options.encoding(), this::readUtf8);
    headings = new Headings(rows.names());
  }

  static boolean isEndMarker(byte[] bytes, int from, int to) {
    return to - from == 2 && bytes[from] == '\\' && bytes[from + 1] == '.';
  }

  @Override
  public void read(byte[] chunk) {
    for (int i = 0; i < chunk.length && firstBytes.hasRemaining(); i++) {
      firstBytes.put(chunk[i]);
      MARKS.forEach(this::checkMark);
    }
    decode(chunk, false);
  }

  private void checkMark(Charset encoding, byte[] mark) {
    if (!encoding.equals(options.encoding())
        && Arrays.equals(firstBytes.array(), 0, firstBytes.position(), mark, 0, mark.length)) {
      throw badLine(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "the data starts with the byte-order mark of %s; load it as a UTF-8 file, without ENCODING"
              .formatted(encoding),
          1);
    }
  }

  private void decode(byte[] chunk, boolean last) {
    if (transcoder == null) {
      readUtf8(chunk);
    } else if (!transcoder.read(chunk, last)) {
      throw badEncoding(linesRead + 1);
    }
  }

  private SqlException badEncoding(long lineNumber) {
    return badLine(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"%s\"; save the file as UTF-8, or name its encoding, as in ENCODING 'WIN1252'"
            .formatted(options.isUtf8() ? "UTF8" : options.encoding()),
        lineNumber);
  }

  private void readUtf8(byte[] chunk) {
    for (int at = appendPlain(chunk, 0); at < chunk.length; at = appendPlain(chunk, at + 1)) {
      byte b = chunk[at];
      boolean breaksLine = (b == '\n' || b == '\r') && !quoted && !escaped;
      if (afterCarriageReturn || (breaksLine && b == '\n')) {
        noteLineEnd(breaksLine && b == '\n');
      }
      if (!breaksLine) {
        append(b);
      } else if (b == '\r' || !afterCarriageReturn) {
        endLine(true);
      }
      afterCarriageReturn = breaksLine && b == '\r';
    }
  }

  /**
   * Appends bytes up to the first that may end a line or change how others are read, and returns
   * its place.
   */
  private int appendPlain(byte[] chunk, int from) {
    if (linesRead == 0 || escaped || afterCarriageReturn) {
      return from;
    }
    int quote = options.csv() ? options.quote() : '\\';
    int escape = options.escape();
    int end = Math.min(chunk.length, from + line.length - length);
    int at = from;
    for (; at < end; at++) {
      byte b = chunk[at];
      if (b == '\n' || b == '\r' || b == quote || b == escape) {
        break;
      }
    }
    System.arraycopy(chunk, from, line, length, at - from);
    length += at - from;
    return at;
  }

  /** The last line needs no line break. */
  @Override
  public void finish() {
    decode(new byte[0], true);
    finishing = true;
    if (quoted) {
      throw badLine(SqlState.BAD_COPY_FILE_FORMAT, "unterminated CSV quoted field", linesRead + 1);
    }
    if (length > 0) {
      endLine(!options.csv());
    }
    if (options.header() && !sawHeader) {
      // A failed export leaves such a file, and psql sends no more of one in UTF-16BE.
      throw badLine(
          SqlState.BAD_COPY_FILE_FORMAT,
          "the data is empty and lacks even its header; to load no rows, leave HEADER out",
          1);
    }
    if (headerIsOdd && rows.count() == 0) {
      // A file of another format or with unknown line ends would otherwise load as no rows.
      throw badLine(
          SqlState.BAD_COPY_FILE_FORMAT,
          "all of the data was taken for its header, which does not fit the columns; check the file's format, delimiter and line ends, and that it is not UTF-16",
          1);
    }
    rows.flush();
  }

  /** Among lines that end with LF, a lone CR belongs to a value and would split it in two. */
  private void noteLineEnd(boolean lineFeed) {
    sawLineFeed |= lineFeed;
    sawLoneCarriageReturn |= !lineFeed;
    if (sawLineFeed && sawLoneCarriageReturn) {
      throw badLine(
          SqlState.BAD_COPY_FILE_FORMAT,
          "some lines end with a lone carriage return and some do not; quote or escape one that is part of a value",
          afterCarriageReturn ? linesRead : linesRead + 1);
    }
  }

  private void append(byte b) {
    if (length == line.length) {
      if (length >= MAX_LINE_BYTES) {
        throw badLine(SqlState.PROGRAM_LIMIT_EXCEEDED, "line exceeds 16 MiB", linesRead + 1);
      }
      line = Arrays.copyOf(line, 2 * length);
    }
    line[length++] = b;
    breaksInQuotes += b == '\n' ? 1 : 0;
    if (linesRead == 0
        && Arrays.equals(line, 0, length, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)) {
      length = 0;
    }
    if (escaped) {
      escaped = false;
    } else if (!options.csv()) {
      escaped = b == '\\';
    } else if (b == options.quote()) {
      quoted = !quoted;
    } else {
      escaped = quoted && b == options.escape();
    }
  }

  /** In CSV, only a line that has its line break can be the end marker. */
  private void endLine(boolean mayBeMarker) {
    linesRead++;
    if (!Utf8.isValid(line, 0, length)) {
      throw badEncoding(linesRead);
    }
    if (sawEndMarker && length > 0) {
      // PostgreSQL drops the rest in silence.
      throw badLine(
          SqlState.BAD_COPY_FILE_FORMAT,
          "data follows the end marker \\.; quote or escape it if it is a value",
          linesRead);
    }
    sawEndMarker |= mayBeMarker && isEndMarker(line, 0, length);
    if (!sawEndMarker) {
      try {
        readLine(splitter.split(line, length));
      } catch (SqlException e) {
        throw badLine(e.state(), e.getMessage(), linesRead);
      }
    }
    linesRead += breaksInQuotes;
    breaksInQuotes = 0;
    length = 0;
    rows.flushIfFull();
  }

  private void readLine(BytesVector fields) {
    // With one column, an empty line is a row.
    if (fields.size == 1 && rows.width() > 1 && lineAsText().isBlank()) {
      return;
    }
    if (options.header() && !sawHeader) {
      sawHeader = true;
      headerIsOdd = fields.size != rows.width() || (finishing && !headings.namesAColumn(fields));
      headings.checkHeader(fields, options.heading() == CopyOptions.Header.MATCH);
      return;
    }
    if (fields.size != rows.width()) {
      throw headings.wrongCount(fields, lineAsText(), options.delimiter());
    }
    boolean unsure =
        options.heading() == CopyOptions.Header.UNSTATED
            || options.heading() == CopyOptions.Header.PRESENT;
    if (options.csv() && unsure && rows.count() < ROWS_THAT_MAY_BE_HEADERS) {
      headings.checkIsData(fields);
    }
    rows.add((i, type, into) -> {
      if (fields.isNull(i)) {
        into.addNull();
      } else {
        parse(type, fields.data, fields.starts[i], fields.lengths[i], into);
      }
    });
  }

  private String lineAsText() {
    return new String(line, 0, length, StandardCharsets.UTF_8);
  }

  private void parse(SqlType type, byte[] data, int start, int size, Vector into) {
    try {
      TextFormat.parse(type, data, start, size, zone, into);
    } catch (SqlException e) {
      if (e.state() != SqlState.INVALID_DATETIME_FORMAT || type.kind() == SqlType.Kind.INTERVAL) {
        throw e;
      }
      byte[] usual =
          DateSpellings.onlyReading(new String(data, start, size, StandardCharsets.UTF_8))
              .orElseThrow(() -> e)
              .getBytes(StandardCharsets.UTF_8);
      TextFormat.parse(type, usual, 0, usual.length, zone, into);
    }
  }

  private SqlException badLine(SqlState state, String message, long number) {
    return new SqlException(state, rows.located(message, number));
  }
}
