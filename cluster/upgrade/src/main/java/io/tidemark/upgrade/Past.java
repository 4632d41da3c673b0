package io.tidemark.upgrade;

import io.tidemark.coordinator.state.ClusterState;
import io.tidemark.coordinator.state.LogFormat;
import io.tidemark.protocol.Lineage;
import java.util.Objects;

/**
 * What a cluster's state may have been through. A backup says less of that than a folder does, and
 * what is not said counts as possible.
 *
 * @param first the earliest release that may have created the cluster
 * @param last the latest that may have run it
 */
record Past(Release first, Release last, boolean mayBeRestored) {
  /** Takes the format that the log had before this release wrote to it. */
  static Past of(ClusterState state, LogFormat found) {
    boolean isBackup = state.placement().version() == 0;
    Lineage lineage = state.placement().lineage();
    Lineage.Prehistory before = lineage.prehistory();
    return new Past(
        before != null && before.lastEpoch() == 0 ? Release.V0_5 : Release.V0_1,
        switch (state.history().newestCatalog().clusterVersion()) {
          case 0 -> !isBackup && found == LogFormat.REQUESTS_OF_0_2 ? Release.V0_2 : Release.V0_3;
          case 1 -> Release.V0_4;
          case 2 -> Release.V0_5;
          default -> Release.V0_6;
        },
        !Objects.equals(lineage.originEpoch(), 0L));
  }

  boolean mayInclude(Release release) {
    return first.compareTo(release) <= 0 && release.compareTo(last) <= 0;
  }
}
