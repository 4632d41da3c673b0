package io.tidemark.storage.shard;

import io.tidemark.storage.TableId;
import io.tidemark.storage.format.Output;

/** What one put has changed. Each thread has one, whose buffers stay in its processor's cache. */
final class DeltaRun {
  private static final ThreadLocal<DeltaRun> OF_THREAD = ThreadLocal.withInitial(DeltaRun::new);

  final Output keys = new Output();
  final Output changes = new Output();
  int count;

  private DeltaRun() {}

  /** Returns the thread's run, emptied. */
  static DeltaRun begin() {
    DeltaRun run = OF_THREAD.get();
    run.clear();
    return run;
  }

  void drainTo(Output delta, TableId table) {
    if (count > 0) {
      delta.table(table).number(count).append(keys).append(changes);
    }
    clear();
  }

  private void clear() {
    keys.clear();
    changes.clear();
    count = 0;
  }
}
