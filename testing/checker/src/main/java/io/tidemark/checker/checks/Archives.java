package io.tidemark.checker.checks;

import io.tidemark.checker.history.Entry;
import io.tidemark.checker.history.History;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Schema;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks the views that were built from history which only an archive had. */
final class Archives {
  private Archives() {}

  /** They are what they would be had Kafka kept everything. One that fails is not allowed. */
  static void exact(History history, Finding finding) {
    long trimmed =
        history.all(Entry.Trim.class).mapToLong(Entry.Trim::time).min().orElse(Long.MAX_VALUE);
    Set<Integer> views =
        history
            .all(Entry.CreateView.class)
            .filter(
                created -> created.call().start() > trimmed && Schema.readsKafka(created.view()))
            .map(Entry.CreateView::view)
            .collect(Collectors.toSet());
    Contents.compare(history, finding, read -> views.contains(read.argument()), Query.NEW_VIEW);
  }
}
