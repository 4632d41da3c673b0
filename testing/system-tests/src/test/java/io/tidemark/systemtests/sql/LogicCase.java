package io.tidemark.systemtests.sql;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One record of a sqllogictest file.
 *
 * @param header such as {@code statement ok} or {@code query IIR rowsort}
 * @param expected the values that SQLite gave, or a line with their hash
 */
record LogicCase(List<String> header, String sql, List<String> expected) {
  /** Reads the records of a file that apply to PostgreSQL. */
  static List<LogicCase> read(String file) throws IOException {
    List<LogicCase> cases = new ArrayList<>();
    try (InputStream in =
        requireNonNull(LogicCase.class.getResourceAsStream("/test/" + file), file)) {
      for (String text :
          new String(in.readAllBytes(), StandardCharsets.UTF_8).split("\\R{2,}", -1)) {
        List<String> lines = text.lines().filter(line -> !line.startsWith("#")).toList();
        List<String> conditions = lines.stream().takeWhile(LogicCase::isCondition).toList();
        List<String> body = lines.subList(conditions.size(), lines.size());
        if (body.size() > 1 && conditions.stream().allMatch(LogicCase::admitsPostgres)) {
          cases.add(parse(body));
        }
      }
    }
    return cases;
  }

  boolean isQuery() {
    return header.getFirst().equals("query");
  }

  /** Returns whether the order of the rows is part of the answer. */
  boolean isOrdered() {
    return isQuery() && (header.size() < 3 || header.get(2).equals("nosort"));
  }

  /** Returns whether the file expects this answer. */
  boolean expects(Answer answer) {
    if (!isQuery()) {
      return answer instanceof Answer.Rows == header.get(1).equals("ok");
    }
    if (!(answer instanceof Answer.Rows rows) || rows.types().size() != header.get(1).length()) {
      return false;
    }
    List<String> values = values(rows);
    return values.equals(expected)
        || List.of(values.size() + " values hashing to " + hash(values)).equals(expected);
  }

  private static LogicCase parse(List<String> body) {
    int rule = body.contains("----") ? body.indexOf("----") : body.size();
    return new LogicCase(
        List.of(body.getFirst().split(" +", -1)),
        String.join("\n", body.subList(1, rule)),
        body.subList(Math.min(rule + 1, body.size()), body.size()));
  }

  private static boolean isCondition(String line) {
    return line.startsWith("skipif ") || line.startsWith("onlyif ");
  }

  private static boolean admitsPostgres(String condition) {
    return condition.startsWith("onlyif") == condition.matches("\\w+ postgresql\\b.*");
  }

  private List<String> values(Answer.Rows answer) {
    Stream<List<String>> rows =
        answer.rows().stream()
            .map(row ->
                IntStream.range(0, row.size())
                    .mapToObj(i -> spell(header.get(1).charAt(i), row.get(i)))
                    .toList());
    if (header.contains("rowsort")) {
      rows = rows.sorted(Comparator.comparing(row -> String.join("\0", row)));
    }
    Stream<String> values = rows.flatMap(List::stream);
    return (header.contains("valuesort") ? values.sorted() : values).toList();
  }

  private static String spell(char type, String value) {
    if (type == 'T' || !value.matches("-?\\d.*")) {
      return value.isEmpty() ? "(empty)" : value;
    }
    BigDecimal number = new BigDecimal(value);
    return type == 'I'
        ? number.toBigInteger().toString()
        : number.setScale(3, RoundingMode.HALF_UP).toPlainString();
  }

  private static String hash(List<String> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      values.forEach(value -> digest.update((value + "\n").getBytes(StandardCharsets.UTF_8)));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
