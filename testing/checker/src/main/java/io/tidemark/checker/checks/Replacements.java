package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.Entry.Read;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Migration;
import io.tidemark.checker.schema.Query;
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
      long version = read.rows().length == 0 ? 0 : Versions.of(read);
      long[][] whole = {{version, version, version, Migration.rowsOf(version)}};
      finding.expect(
          Arrays.deepEquals(whole, read.rows()), "a part of the transaction is missing", read);
    }
  }
}
