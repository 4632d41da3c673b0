package io.tidemark.connectors;

import io.tidemark.plan.progress.ArchiveOrder;
import io.tidemark.plan.progress.ArchiveStanding;
import java.util.List;

/** Keeps a worker's shares of the sources' archives. No call blocks. */
public interface Archivist {
  /** Starts whatever is due under these orders, forgets all others, and says how they stand. */
  List<ArchiveStanding> follow(List<ArchiveOrder> orders);
}
