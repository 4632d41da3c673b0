package io.tidemark.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.runtime.system.ThreadLoop;
import io.tidemark.types.MemoryPool;
import io.tidemark.types.NodeMemory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Real time and one real thread. */
public final class RealSurroundings implements SourceType.Surroundings, AutoCloseable {
  private final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());
  private final ThreadLoop loop = new ThreadLoop("sources", failures::add);

  private final Map<Class<?>, Object> budgets = new ConcurrentHashMap<>();

  private final MemoryStore store = new MemoryStore();
  private final AtomicLong skippedMillis = new AtomicLong();
  private final Clock clock =
      new Clock() {
        private final Clock real = new SystemClock();

        @Override
        public long nanos() {
          return real.nanos() + skippedMillis.get() * 1_000_000;
        }

        @Override
        public long wallMillis() {
          return real.wallMillis() + skippedMillis.get();
        }

        @Override
        public long threadCpuNanos() {
          return real.threadCpuNanos();
        }
      };

  /** Lets time pass at once. */
  public void skip(Duration time) {
    skippedMillis.addAndGet(time.toMillis());
  }

  @Override
  public <T> T budget(Class<T> kind, Function<MemoryPool, T> maker) {
    return kind.cast(
        budgets.computeIfAbsent(kind, _ -> maker.apply(NodeMemory.ofProcess(true).fetches())));
  }

  @Override
  public Clock clock() {
    return clock;
  }

  @Override
  public Loop starterLoop() {
    return loop;
  }

  @Override
  public Loop blockingLoop() {
    return loop;
  }

  @Override
  public Executor pool() {
    return Thread.ofPlatform().daemon()::start;
  }

  /** All options name the same store. */
  @Override
  public MemoryStore objectStore(Map<String, String> options) {
    return store;
  }

  @Override
  public void close() {
    loop.close();
    assertThat(failures).isEmpty();
  }
}
