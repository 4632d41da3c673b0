package io.tidemark.bench.marrowgate;

import io.tidemark.bench.check.Verdict;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs the steps that follow the load. One that fails or hangs costs neither the others nor the
 * figures.
 */
record Checks(Duration patience, Verdict verdict) {
  /** A step that adds what it finds to a verdict, and gives a result. */
  interface Step<T> {
    T run(Verdict found) throws Exception;
  }

  /** A step without a result. */
  interface Check {
    void run(Verdict found) throws Exception;
  }

  void run(String what, Check check) throws InterruptedException {
    var _ =
        call(
            what,
            found -> {
              check.run(found);
              return true;
            });
  }

  <T> Optional<T> call(String what, Step<T> step) throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    Verdict found = new Verdict();
    FutureTask<T> task = new FutureTask<>(() -> step.run(found));
    Thread.ofPlatform().daemon().start(task);
    try {
      return Optional.of(task.get(patience.toMillis(), TimeUnit.MILLISECONDS));
    } catch (TimeoutException _) {
      found.addUnchecked(what + " took over " + patience.toSeconds() + " s");
    } catch (ExecutionException e) {
      found.addUnchecked(what + " failed: " + e.getCause());
    } finally {
      verdict.add(found);
      task.cancel(true);
      System.out.printf(
          "%d wrong after %d s: %s%n",
          found.wrong(), (System.currentTimeMillis() - startMillis) / 1000, what);
    }
    return Optional.empty();
  }
}
