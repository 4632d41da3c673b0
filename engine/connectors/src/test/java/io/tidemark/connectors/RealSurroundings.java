package io.tidemark.connectors;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.runtime.system.ThreadLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Real time and one real thread. */
public final class RealSurroundings implements SourceType.Surroundings, AutoCloseable {
  private final List<Throwable> failures = Collections.synchronizedList(new ArrayList<>());
  private final ThreadLoop loop = new ThreadLoop("sources", failures::add);

  @Override
  public Clock clock() {
    return new SystemClock();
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
  public void close() {
    loop.close();
    assertThat(failures).isEmpty();
  }
}
