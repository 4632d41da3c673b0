package io.tidemark.connectors.parquet;

/** Says that there is no memory for the pages that a reader needs at once. */
public final class PagesTooLarge extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isForGood;

  /**
   * Makes the refusal of so many bytes.
   *
   * @param mostBytes what a reader gets if it is the only one
   */
  public PagesTooLarge(long bytes, long mostBytes) {
    super(
        "its footer or its pages need more at once than the %d MB that this node has for them; write it with smaller pages or row groups, or give the nodes more memory"
            .formatted(mostBytes >> 20),
        null,
        false,
        false);
    isForGood = bytes > mostBytes;
  }

  /** Returns whether waiting for other readers would not help. */
  public boolean isForGood() {
    return isForGood;
  }
}
