package io.tidemark.bench.check;

import io.tidemark.bench.check.ExpectedTable.Heading;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads lines of COPY's text format, in exactly the forms that PostgreSQL writes. */
final class CopyRows {
  private static final int MAX_DIGITS = 18;
  private static final int MINUTE_LENGTH = "2027-01-04 22:00:".length();

  private final List<Heading> headings;
  private byte[] line = new byte[0];
  private int at;
  private boolean wellFormed;

  // Parsing a date is slow, and a table holds few different minutes.
  private final Map<String, Long> minutes = new HashMap<>();

  CopyRows(List<Heading> headings) {
    this.headings = headings;
  }

  /** Returns false if the line holds a NULL, or a value with other digits than its unit has. */
  boolean parse(byte[] text, long[] row) {
    line = text;
    at = 0;
    wellFormed = true;
    for (int i = 0; i < row.length && wellFormed; i++) {
      row[i] =
          switch (headings.get(i).unit()) {
            case COUNT -> (takes('-') ? -1 : 1) * digits(1, MAX_DIGITS);
            case CENTS -> (takes('-') ? -1 : 1) * cents();
            case MILLIS -> millis();
          };
      wellFormed &= takes(i + 1 < row.length ? '\t' : '\n');
    }
    return wellFormed;
  }

  private long cents() {
    long whole = digits(1, MAX_DIGITS - 2);
    wellFormed &= takes('.');
    return whole * 100 + digits(2, 2);
  }

  private long millis() {
    int length = Math.min(MINUTE_LENGTH, line.length - at);
    String minute = new String(line, at, length, StandardCharsets.ISO_8859_1);
    at += length;
    long millis;
    try {
      millis = minutes.computeIfAbsent(minute, CopyRows::startOf) + digits(2, 2) * 1000;
    } catch (DateTimeParseException _) {
      wellFormed = false;
      return 0;
    }
    if (takes('.')) {
      int start = at;
      long fraction = digits(1, 3);
      millis += fraction * Math.powExact(10L, 3 - (at - start));
    }
    wellFormed &= takes('+') && digits(2, 2) == 0;
    return millis;
  }

  private static long startOf(String minute) {
    return LocalDateTime.parse(minute.replace(' ', 'T') + "00").toEpochSecond(ZoneOffset.UTC)
        * 1000;
  }

  private long digits(int least, int most) {
    int start = at;
    long value = 0;
    while (at < line.length && at - start < most && line[at] >= '0' && line[at] <= '9') {
      value = value * 10 + (line[at++] - '0');
    }
    wellFormed &= at - start >= least;
    return value;
  }

  private boolean takes(char expected) {
    boolean found = at < line.length && line[at] == expected;
    at += found ? 1 : 0;
    return found;
  }
}
