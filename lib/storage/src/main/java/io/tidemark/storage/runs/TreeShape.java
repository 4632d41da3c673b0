package io.tidemark.storage.runs;

/**
 * How a writer cuts a tree. Readers take any shape.
 *
 * @param pages how many a node may have as children
 * @param nodes the same, further up
 * @param runs how many a node keeps apart, each of which costs a read a page
 */
record TreeShape(int pageBytes, int pages, int nodes, int runs) {
  /** The journal's sorted-runs.md has the figures of others. */
  static final TreeShape USUAL = new TreeShape(2048, 128, 32, 4);

  int width(int height) {
    return height == 1 ? pages : nodes;
  }

  /** Returns into how many pages to cut entries. One has room to grow before it is cut again. */
  int pagesFor(int bytes) {
    return bytes <= pageBytes + pageBytes / 4 ? 1 : Math.ceilDiv(bytes, pageBytes);
  }

  /**
   * Returns how many bytes of changes pay for rewriting so many children of a node. A page is
   * written whole. A node gets one more run, which should have a few pages.
   */
  long bytesWorthHandingDown(int height, int children) {
    return (children - 1L) * (height == 1 ? pageBytes / 2 : 4 * pageBytes);
  }
}
