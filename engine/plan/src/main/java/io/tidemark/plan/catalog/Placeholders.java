package io.tidemark.plan.catalog;

/** The values that Debezium sends for a large one that an update has left as it was. */
public final class Placeholders {
  private Placeholders() {}

  /** Returns whether a source's events may hold placeholders, as flattened ones do too. */
  public static boolean occurIn(Relation.Source source) {
    return Upserts.feed(source);
  }

  /** Returns why a read of a row's column fails, if a placeholder stood for no known value. */
  public static String whyUnknown(String column) {
    return "Debezium left out a value of column \"%s\" that the source never had or may have missed"
        .formatted(column);
  }

  /**
   * Returns the reason for listing as rejected an event whose placeholder stands for no known
   * value.
   */
  public static String whyIncomplete(String column) {
    return "column \"%s\": Debezium left out a value that the source never had or may have missed: set the table's REPLICA IDENTITY to FULL"
        .formatted(column);
  }
}
