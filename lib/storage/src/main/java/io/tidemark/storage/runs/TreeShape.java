package io.tidemark.storage.runs;

/**
 * How a writer cuts a tree. Readers take any shape with pages no larger than the usual one's.
 *
 * @param pages how many a node may have as children
 * @param nodes the same, further up
 * @param runs how many a node keeps apart, each of which costs a read a page
 */
record TreeShape(int pageBytes, int pages, int nodes, int runs) {
  /** The journal's sorted-runs.md has the figures of others. */
  static final TreeShape USUAL = new TreeShape(Integer.getInteger("page", 2048), Integer.getInteger("pages", 128), Integer.getInteger("nodes", 32), Integer.getInteger("runs", 6));
  static final int SHARE = Integer.getInteger("share", 2);

  int width(int height) {
    return height == 1 ? pages : nodes;
  }

  /**
   * Returns how many bytes of changes pay for rewriting so many children of a node. A page is
   * written whole. A node gets one more run, which should have a few pages.
   */
  long bytesWorthHandingDown(int height, int children) {
    return (children - 1L) * (height == 1 ? pageBytes / SHARE : 4 * pageBytes);
  }
}
