package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.Arrays;

/** Checks the relations that DDL replaces again and again. */
final class Replacements {
  private Replacements() {}

  /** The view, its index and its dependent have one complete version at each epoch. */
  static void atomic(History history, Finding finding) {
    Contents.compare(history, finding, Query.versioned());
    Versions.check(history, finding, Entry.Replace.class, Query.versioned());
  }

  /** An epoch has all of a swap's definitions and writes, or none. */
  static void swaps(History history, Finding finding) {
    Contents.compare(history, finding, Query.CURRENT_GROUPS);
    Versions.check(history, finding, Entry.Swap.class, Query.swapped());
    for (Read read : history.answers(Query.CURRENT)) {
      finding.expect(
          read.rows().length == 1
              && Arrays.equals(
                  read.rows()[0],
                  new long[] {Versions.of(read), Versions.of(read), Versions.of(read), Schema.GROUPS}),
          "a part of the transaction is missing",
          read);
    }
  }
}
