package io.tidemark.gateway.admission;

import io.netty.channel.EventLoop;
import io.tidemark.client.Pressure;
import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Admits or refuses the new statements of one event loop, and belongs to that loop. The queue that
 * it guards against is in the sockets, where it cannot be seen, but it makes the loop's timers
 * late.
 */
public final class Admission {
  @SuppressWarnings("StaticAssignmentOfThrowable") // It has no stack trace, and never changes.
  public static final SqlException REFUSAL =
      new SqlException(SqlState.INSUFFICIENT_RESOURCES, "overloaded; try again later");

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Until a loop has seen so many statements, much of their code is still being compiled. */
  private static final long COLD_STATEMENTS = 50_000;

  /** So many new connections in a row, as when another gateway has failed, are an influx. */
  private static final int INFLUX_CONNECTIONS = 32;

  private static final long INFLUX_NANOS = Duration.ofSeconds(3).toNanos();

  private final EventLoop loop;
  private final Supplier<Pressure> pressure;
  private final Throttle throttle;
  private boolean watching;
  private boolean asked;
  private long statements;
  private int newConnections;
  private long countedSinceNanos = System.nanoTime();
  private long influxEndNanos = countedSinceNanos;
  private long tickedNanos;
  private long tickedCpuNanos;

  /** Guards a loop that may use {@code cpuBudget} of a CPU while ingest is behind. */
  public Admission(EventLoop loop, Supplier<Pressure> pressure, double cpuBudget) {
    this.loop = loop;
    this.pressure = pressure;
    throttle = new Throttle(cpuBudget);
  }

  public void connectionOpened() {
    long nanos = System.nanoTime();
    if (nanos - countedSinceNanos > INFLUX_NANOS) {
      countedSinceNanos = nanos;
      newConnections = 0;
    }
    if (++newConnections >= INFLUX_CONNECTIONS) {
      influxEndNanos = nanos + INFLUX_NANOS;
    }
  }

  public boolean admit() {
    statements++;
    asked = true;
    if (!watching) {
      watching = true;
      tickedNanos = System.nanoTime();
      tickedCpuNanos = THREADS.getCurrentThreadCpuTime();
      scheduleTick();
    }
    return throttle.admit();
  }

  public boolean isRefusing() {
    return throttle.isRefusing();
  }

  private void tick() {
    long nanos = System.nanoTime();
    long cpuNanos = THREADS.getCurrentThreadCpuTime();
    throttle.setUnsettled(statements < COLD_STATEMENTS || nanos - influxEndNanos < 0);
    long restNanos = throttle.tick(nanos - tickedNanos, cpuNanos - tickedCpuNanos, pressure.get());
    tickedNanos = nanos;
    tickedCpuNanos = cpuNanos;
    // Input waits in the sockets meanwhile, at no cost.
    LockSupport.parkNanos(restNanos);
    watching = asked || !throttle.isCalm();
    asked = false;
    if (watching) {
      scheduleTick();
    }
  }

  private void scheduleTick() {
    var _ = loop.schedule(this::tick, Throttle.TICK_NANOS, TimeUnit.NANOSECONDS);
  }
}
