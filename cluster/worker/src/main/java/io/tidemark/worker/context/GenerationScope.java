package io.tidemark.worker.context;

import static java.util.Objects.requireNonNull;

import io.tidemark.runtime.Loop;
import io.tidemark.storage.StorageFailure;
import io.tidemark.storage.Store;
import io.tidemark.worker.status.Utilisation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The time that a worker spends in one generation. Tasks that go through it are skipped once it has
 * ended, so that after one pass over all loops nothing of it touches a shard any more.
 */
public final class GenerationScope {
  private final Loop control;
  private final Utilisation utilisation;
  private final Consumer<StorageFailure> onFailure;
  private final Consumer<Throwable> onDataflowFailure;
  private volatile boolean ended;

  public GenerationScope(
      Loop control,
      Utilisation utilisation,
      Consumer<StorageFailure> onFailure,
      Consumer<Throwable> onDataflowFailure) {
    this.control = control;
    this.utilisation = utilisation;
    this.onFailure = onFailure;
    this.onDataflowFailure = onDataflowFailure;
  }

  /** Runs a task on the control loop once each of the others has run all that it has now. */
  public static void afterPassOver(List<Loop> loops, Loop control, Runnable then) {
    AtomicInteger left = new AtomicInteger(loops.size());
    loops.forEach(loop ->
        loop.execute(() -> {
          if (left.decrementAndGet() == 0) {
            control.execute(then);
          }
        }));
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Runs a task on a loop. A storage failure in it takes the worker out of service. */
  public void run(Loop loop, Runnable task) {
    loop.execute(guarded(task));
  }

  public void runLater(Loop loop, Duration delay, Runnable task) {
    loop.schedule(delay, guarded(task));
  }

  /**
   * Wraps a task that runs users' views. A bug in one ends the generation and not the process, so
   * that reads go on and the view can be dropped.
   */
  public Runnable contained(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (StorageFailure e) {
        throw e;
      } catch (RuntimeException | StackOverflowError e) {
        ended = true;
        control.execute(() -> onDataflowFailure.accept(e));
      }
    };
  }

  /** Runs a task on the worker's control loop. */
  public void onControlLoop(Runnable task) {
    run(control, task);
  }

  /** Runs a task on the control loop once all changes so far are on disk. */
  public void afterSync(Store store, Runnable task) {
    var _ =
        utilisation
            .measure(store.sync())
            .whenComplete((_, failure) ->
                onControlLoop(() -> {
                  if (failure != null) {
                    Throwable cause =
                        failure instanceof CompletionException
                            ? requireNonNull(failure.getCause())
                            : failure;
                    throw new StorageFailure(String.valueOf(cause.getMessage()), cause);
                  }
                  task.run();
                }));
  }

  public void end() {
    ended = true;
  }

  private Runnable guarded(Runnable task) {
    return () -> {
      if (!ended) {
        try {
          task.run();
        } catch (StorageFailure e) {
          // The shard may be half changed, so nothing more may be sealed.
          ended = true;
          control.execute(() -> onFailure.accept(e));
        }
      }
    };
  }
}
