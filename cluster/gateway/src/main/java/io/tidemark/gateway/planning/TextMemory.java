package io.tidemark.gateway.planning;

import io.tidemark.sql.syntax.Lexer;
import io.tidemark.types.SqlException;

/** Estimates the heap that a text takes once it is parsed and bound. */
public final class TextMemory {
  private static final int BYTES_PER_CHARACTER = 4;
  private static final int BYTES_PER_TOKEN = 250;

  private TextMemory() {}

  public static long of(String sql) {
    long bytes = (long) BYTES_PER_CHARACTER * sql.length();
    Lexer lexer = new Lexer(sql);
    try {
      while (lexer.next() != Lexer.Kind.END) {
        bytes += BYTES_PER_TOKEN;
      }
    } catch (SqlException malformed) {
      // The parser stops at the same place, and reports it.
    }
    return bytes;
  }
}
