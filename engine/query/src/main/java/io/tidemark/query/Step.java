package io.tidemark.query;

import io.tidemark.types.Batch;
import java.util.concurrent.CompletableFuture;

/** What a {@link Cursor} has for its caller. */
public sealed interface Step {
  /** The end of the result. */
  Step DONE = new Done();

  /** At least one row. The batch is valid until the cursor is next used or closed. */
  record Rows(Batch batch) implements Step {}

  /**
   * Nothing yet. Ask again, in a new task, once the future has completed in any way and on any
   * thread. It is complete already if the query only lets other work have the thread.
   */
  record Wait(CompletableFuture<?> ready) implements Step {}

  /** The type of {@link #DONE}. */
  record Done() implements Step {}
}
