package io.tidemark.connectors.registry;

import io.tidemark.plan.source.UnfilledColumn;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Collects the wanted columns that one reader's events have no field for. Safe from any thread. */
public final class UnfilledNotes {
  final Set<String> wanted;
  private final Set<UnfilledColumn> noted = new HashSet<>();

  public UnfilledNotes(Set<String> wanted) {
    this.wanted = wanted;
  }

  synchronized void add(List<UnfilledColumn> columns) {
    noted.addAll(columns);
  }

  /** See {@link io.tidemark.connectors.topic.TopicReader#takeUnfilled}. */
  public synchronized List<UnfilledColumn> take() {
    List<UnfilledColumn> taken = List.copyOf(noted);
    noted.clear();
    return taken;
  }
}
