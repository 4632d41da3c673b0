package io.tidemark.storage;

/** A reader from {@link ShardReader#inMemory} would have had to wait, as a rule for the disk. */
public final class NotInMemory extends RuntimeException {
  /** It has no stack trace and cannot be changed, so all threads share it. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  public static final NotInMemory INSTANCE = new NotInMemory();

  private NotInMemory() {
    super("the rows are not in memory", null, false, false);
  }
}
