package io.tidemark.storage.runs;

/** Writers whose trees grow deep with few rows. */
public final class TestShapes {
  private TestShapes() {}

  public static RunWriter writer(int pageBytes, int pages, int nodes, int runs) {
    return new RunWriter(new TreeShape(pageBytes, pages, nodes, runs));
  }
}
