package io.tidemark.gateway.wire;

import io.tidemark.gateway.admission.CostlyCursor;
import io.tidemark.gateway.session.QueryBatcher;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.query.read.JointRun;
import io.tidemark.router.Snapshot;
import io.tidemark.types.Batch;
import io.tidemark.types.WorkLimit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers one event loop's short queries that can be {@linkplain JointRun run jointly}, until the
 * round's end. It belongs to that loop.
 */
final class JointQueries {
  private static final Logger LOG = LoggerFactory.getLogger(JointQueries.class);
  private static final int MAX_WAITING = 48;

  private final QueryBatcher rounds;
  private final Runnable running = this::run;
  private final List<ShortRead> waiting = new ArrayList<>();
  private final List<ShortRead> alike = new ArrayList<>();

  private @Nullable Snapshot epoch;

  JointQueries(QueryBatcher rounds) {
    this.rounds = rounds;
  }

  @SuppressWarnings("ReferenceEquality")
  void add(ShortRead query, Snapshot snapshot) {
    if (snapshot != epoch || waiting.size() == MAX_WAITING) {
      run();
      epoch = snapshot;
      rounds.execute(running);
    }
    waiting.add(query);
  }

  private void run() {
    Snapshot snapshot = epoch;
    epoch = null;
    while (snapshot != null && !waiting.isEmpty()) {
      PreparedQuery query = waiting.getFirst().prepared();
      takeAll(query);
      try {
        query.jointly(run -> answer(run, snapshot));
      } catch (WorkLimit.Reached _) {
        // Alone, a costly query can leave the loop.
      } catch (RuntimeException | StackOverflowError e) {
        LOG.error("Queries failed unexpectedly when they were run together", e);
      }
      alike.forEach(each -> rounds.runAlone(each::runAloneIfLeft));
    }
    alike.clear();
  }

  @SuppressWarnings("ReferenceEquality")
  private void takeAll(PreparedQuery query) {
    alike.clear();

    waiting.removeIf(each -> each.prepared() == query && alike.add(each));
  }

  private void answer(JointRun run, Snapshot snapshot) {
    Batch rows = CostlyCursor.sharedLimit().over(() -> run.run(snapshot, alike));
    for (int i = 0, first = 0; i < alike.size(); i++) {
      int count = run.rowCount(i);
      if (count != JointRun.UNANSWERED) {
        alike.get(i).answer(rows, first, count);
        first += count;
      }
    }
  }
}
