package io.tidemark.types;

/**
 * The cluster versions that this release can run. A cluster version stands for a set of formats, on
 * disk and on the wire. The catalog says which one is active, and every node keeps to that one. So
 * a cluster can go back to its earlier release until an operator raises it.
 */
public final class ClusterVersion {
  /**
   * A cluster below this is raised to it when this release first leads it. Up to 0.3.0 it was 0,
   * 0.4.0 had 1, 0.5.0 had 2, and 0.6.0 had 3.
   */
  public static final int OLDEST = 4;

  /** That of a new cluster, and of any other after {@code ALTER CLUSTER FINALIZE UPGRADE}. */
  public static final int NEWEST = 4;

  private ClusterVersion() {}

  /** Returns the error with which this release gives up on a version above {@link #NEWEST}. */
  public static IllegalStateException tooNew(int version) {
    return new IllegalStateException(
        "the cluster's version is %d, and this release runs only up to %d; use a later release"
            .formatted(version, NEWEST));
  }
}
