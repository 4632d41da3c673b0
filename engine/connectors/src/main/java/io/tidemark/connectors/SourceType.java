package io.tidemark.connectors;

import io.tidemark.plan.source.WantedColumns;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.ObjectStore;
import io.tidemark.types.MemoryPool;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A source whose options have been checked. Each connector has one implementation. */
public interface SourceType {
  SourceMonitor monitor(Surroundings surroundings);

  SourceReader reader(Surroundings surroundings, WantedColumns wanted);

  /** What a node's sources share. */
  interface Surroundings {
    Clock clock();

    /** Returns the node's one budget of some kind, which all its sources share. */
    <T> T budget(Class<T> kind, Function<MemoryPool, T> maker);

    /** Returns the loop that starts threads. It has ordinary priority, and never blocks. */
    Loop starterLoop();

    /** Returns the loop for calls that may block, such as looking up a host name. */
    Loop blockingLoop();

    /** Returns threads for work that is heavy and may block. Its callers bound their tasks. */
    Executor pool();

    /** See {@link io.tidemark.runtime.Platform#objectStore}. */
    ObjectStore objectStore(Map<String, String> options);
  }
}
