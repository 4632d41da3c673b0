package io.tidemark.sql;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The constants of a plain-text query that parameters can stand for. Finding them costs a single
 * pass of the lexer.
 */
public final class Literals {
  private static final int MAX_LENGTH = 16 * 1024;
  private static final Pattern SMALL_INTEGER = Pattern.compile("-?[0-9]{1,9}");
  private static final Pattern PLAIN_STRING = Pattern.compile("[A-Za-z ]*'[^'\\\\]*'");

  private final String sql;
  private final List<Literal> literals;
  private final boolean windowed;

  /**
   * One constant and its place in the text.
   *
   * @param typeName the type that is written in front of it, if there is one
   * @param compared whether it is on the right of a comparison, BETWEEN, LIKE, IN or ANY
   */
  record Literal(
      int start,
      int end,
      String value,
      SqlType type,
      @Nullable String typeName,
      boolean compared) {}

  Literals(String sql, List<Literal> literals, boolean windowed) {
    this.sql = sql;
    this.windowed = windowed;
    this.literals = literals;
  }

  /** Returns nothing unless the text is one short SELECT without parameters. */
  public static Optional<Literals> of(String sql) {
    if (sql.length() > MAX_LENGTH) {
      return Optional.empty();
    }
    try {
      return new LiteralLifter(sql).lift();
    } catch (SqlException e) {
      // The parser reports the same lexical error to the client.
      return Optional.empty();
    }
  }

  boolean isWindowed() {
    return windowed;
  }

  /**
   * Returns the positions of those that something is compared with, which are likely to vary. With
   * OVER there are none, since any of them may limit a ranking.
   */
  public BitSet compared() {
    BitSet compared = new BitSet();
    for (int i = 0; !windowed && i < literals.size(); i++) {
      compared.set(i, literals.get(i).compared);
    }
    return compared;
  }

  /**
   * Returns where a constant's value stands in the text, if any other digits there would only give
   * another value of the same type. Otherwise it returns -1.
   */
  public int startOfPlainValue(int position) {
    Literal literal = literals.get(position);
    String written = sql.substring(literal.start, literal.end);
    if (!windowed && SMALL_INTEGER.matcher(written).matches()) {
      return literal.start;
    }
    return PLAIN_STRING.matcher(written).matches() ? sql.indexOf('\'', literal.start) + 1 : -1;
  }

  public Fingerprint liftAll() {
    BitSet all = new BitSet();
    all.set(0, literals.size());
    return lift(all);
  }

  /** Replaces the constants at some positions with parameters. */
  public Fingerprint lift(BitSet chosen) {
    StringBuilder template = new StringBuilder(sql.length() + 4 * literals.size());
    List<SqlType> types = new ArrayList<>();
    List<String> values = new ArrayList<>();
    int copied = 0;
    for (int i = chosen.nextSetBit(0); i >= 0; i = chosen.nextSetBit(i + 1)) {
      Literal literal = literals.get(i);
      types.add(literal.type);
      values.add(literal.value);
      template.append(sql, copied, literal.start);
      if (literal.typeName == null) {
        template.append(" $").append(values.size()).append(' ');
      } else {
        template
            .append(" CAST($")
            .append(values.size())
            .append(" AS ")
            .append(literal.typeName)
            .append(") ");
      }
      copied = literal.end;
    }
    String text = template.append(sql, copied, sql.length()).toString();
    return new Fingerprint(new Fingerprint.Template(text, types), values);
  }
}
