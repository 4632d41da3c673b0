package io.tidemark.gateway.planning;

import io.tidemark.sql.Fingerprint;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A text that has been split. One that differs from it only in digits has its tokens in the same
 * places, and so can be split without the lexer.
 *
 * @param starts where each of the values stands in the text, or -1 if its digits matter
 */
record Lookalike(String sql, Fingerprint split, int[] starts) {
  /** Returns a hash that texts share if they differ only in digits. */
  static int hashOf(String sql) {
    int hash = 0;
    for (int i = 0; i < sql.length(); i++) {
      hash = 31 * hash + masked(sql.charAt(i));
    }
    return hash;
  }

  /** Returns null unless the text differs only in digits of values whose digits do not matter. */
  @Nullable Fingerprint splitLikewise(String other) {
    if (other.length() != sql.length()) {
      return null;
    }
    List<String> values = new ArrayList<>(split.values());
    int at = 0;
    for (int i = 0; i < starts.length; i++) {
      if (starts[i] < 0) {
        continue;
      }
      if (!other.regionMatches(at, sql, at, starts[i] - at)) {
        return null;
      }
      int end = starts[i] + values.get(i).length();
      for (at = starts[i]; at < end; at++) {
        if (masked(other.charAt(at)) != masked(sql.charAt(at))) {
          return null;
        }
      }
      values.set(i, other.substring(starts[i], end));
    }
    return other.regionMatches(at, sql, at, sql.length() - at)
        ? new Fingerprint(split.template(), values)
        : null;
  }

  private static char masked(char c) {
    return c >= '0' && c <= '9' ? '0' : c;
  }
}
