package io.tidemark.gateway.copy;

import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;

/**
 * Splits one line of COPY data into fields. This is not left to a CSV library because PostgreSQL's
 * dialect tells NULL from the same text in quotes, and lets quotes start in the middle of a field.
 */
final class FieldSplitter {
  private final CopyOptions options;
  private final BytesVector fields = new BytesVector();
  private byte[] line = new byte[0];
  private int end;
  private int at;
  private int written;

  FieldSplitter(CopyOptions options) {
    this.options = options;
  }

  /** Returns the fields without their quotes and escapes. They are valid until the next call. */
  BytesVector split(byte[] bytes, int length) {
    line = bytes;
    end = length;
    at = 0;
    fields.clear();
    fields.reserveBytes(length);
    do {
      int start = at;
      written = 0;
      if (options.csv()) {
        readCsvField();
      } else {
        readTextField();
      }
      if (options.meansNull(line, start, at)) {
        fields.addNull();
      } else {
        fields.addWritten(written);
      }
    } while (at++ < end);
    return fields;
  }

  private void readCsvField() {
    boolean quoted = false;
    boolean spansLines = false;
    boolean hasUnquotedText = false;
    while (at < end && (quoted || line[at] != options.delimiter())) {
      byte b = line[at++];
      if (quoted && b == options.escape() && at < end && canBeEscaped(line[at])) {
        emit(line[at++]);
      } else if (b == options.quote()) {
        quoted = !quoted;
      } else {
        emit(b);
        spansLines |= b == '\n' || b == '\r';
        hasUnquotedText |= !quoted && b != ' ';
      }
    }
    if (spansLines && hasUnquotedText) {
      // PostgreSQL makes one value of all the rows between two such quotes.
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "a quote inside a value, as in 12\" pipe, joins this line to the next; put the whole value in quotes, and double each quote in it");
    }
  }

  private boolean canBeEscaped(byte b) {
    return b == options.quote() || b == options.escape();
  }

  private void readTextField() {
    while (at < end && line[at] != options.delimiter()) {
      byte b = line[at++];
      if (b != '\\') {
        emit(b);
      } else if (at < end) {
        emit(readEscape());
      }
    }
  }

  private int readEscape() {
    if (isDigit(at, 8)) {
      return readNumber(8, 3);
    }
    byte b = line[at++];
    if (b == '.') {
      throw new SqlException(
          SqlState.BAD_COPY_FILE_FORMAT, "the end marker \\. is not alone on its line");
    }
    if (b == 'x' && isDigit(at, 16)) {
      return readNumber(16, 2);
    }
    int control = CopyWriter.CONTROL_LETTERS.indexOf(b);
    return control < 0 ? b : CopyWriter.CONTROLS.charAt(control);
  }

  private int readNumber(int radix, int maxDigits) {
    int value = 0;
    for (int i = 0; i < maxDigits && isDigit(at, radix); i++) {
      value = value * radix + Character.digit(line[at++], radix);
    }
    return value;
  }

  private boolean isDigit(int position, int radix) {
    return position < end && Character.digit(line[position], radix) >= 0;
  }

  private void emit(int b) {
    fields.data[fields.used + written++] = (byte) b;
  }
}
