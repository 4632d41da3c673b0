package io.tidemark.bench.load;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.tidemark.bench.wire.Gateway;
import io.tidemark.bench.wire.WireClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends the query mix at a fixed rate, whatever the answers do. A query that finds every connection
 * busy waits. One that is refused keeps its connection until it is sent again. Latency counts from
 * when a query was first due.
 */
public final class QueryLoad implements AutoCloseable {
  private static final int QUERIES_PER_THREAD_SECOND = 15_000;
  private static final int SAMPLES_PER_SECOND = 100;
  private static final int DASHBOARD_SAMPLES_PER_SECOND = 400;
  private static final int OPENED_AT_ONCE = 16;
  private static final List<String> RETRIED_STATES = List.of("53000", "57P03");
  private static final long GRACE_SECONDS = 10;
  private static final String UNANSWERED = "57014 no answer " + GRACE_SECONDS + " s after the end";

  private final Mix mix;
  private final long rate;
  private final Listener listener;
  private final @Nullable Duration retryAfter;
  private final List<CompletableFuture<Void>> opening = new ArrayList<>();
  private final EventLoopGroup loops;
  private final List<Sender> senders = new ArrayList<>();
  private final QueryResults results = new QueryResults();

  /** Hears of each answer and each refusal, on the thread that sent it. */
  public interface Listener {
    void ended(Gateway gateway, long latencyNanos, @Nullable String error);

    /** Hears how long after it was sent one try got its rows or its error. */
    default void tried(long nanos) {}

    /** Hears of each query once, after its last try or when it is given up unsent. */
    default void settled(Query.Kind kind, long latencyNanos, boolean answered) {}
  }

  /** Starts to open the connections, spread evenly over the gateways. */
  public QueryLoad(Mix mix, List<Gateway> gateways, Clients clients, long seed, Listener listener) {
    this.listener = listener;
    this.mix = mix;
    rate = mix.rate();
    retryAfter = clients.retryAfter();
    int connections = clients.connections();
    int threads = Math.clamp(Math.ceilDiv(rate, QUERIES_PER_THREAD_SECOND), 1, connections);
    loops = WireClient.newLoops(threads);
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < threads; i++) {
      Sender sender = new Sender(loops.next(), gateways, clients.pgjdbc(), random.split(), i);
      int share = (connections + i) / threads;
      for (int chain = 0; chain < OPENED_AT_ONCE; chain++) {
        int count = (share + chain) / OPENED_AT_ONCE;
        CompletableFuture<Void> filled = new CompletableFuture<>();
        sender.loop.execute(() -> sender.pool.fill(count, filled));
        opening.add(filled);
      }
      senders.add(sender);
    }
  }

  /** Returns whether a query with this error may be sent again. */
  public static boolean isRefusal(String error) {
    return RETRIED_STATES.stream().anyMatch(error::startsWith);
  }

  /** Throws if one of the first connections could not be opened. */
  public void checkConnected() {
    opening.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
  }

  /** Sends queries from now on. Those that are due after the warm-up are measured. */
  public void start(Duration warmUp, Duration measured) {
    long startNanos = System.nanoTime();
    long firstMeasured = rate * warmUp.toMillis() / 1000;
    Plan plan =
        new Plan(startNanos, firstMeasured, firstMeasured + rate * measured.toMillis() / 1000);
    senders.forEach(sender -> sender.loop.execute(() -> sender.start(plan)));
  }

  /** Sends no query that is not due yet. */
  public void cutShort() {
    senders.forEach(sender -> sender.loop.execute(sender::cutShort));
  }

  public QueryResults results() {
    return results;
  }

  /** Waits a little for the last answers, and counts the queries that have none as misses. */
  public void finish() {
    checkConnected();
    senders.forEach(s -> s.drained.completeOnTimeout(true, GRACE_SECONDS, TimeUnit.SECONDS));
    for (Sender sender : senders) {
      sender.drained.join();
      CompletableFuture.runAsync(sender::giveUp, sender.loop).join();
    }
  }

  @Override
  public void close() {
    senders.forEach(sender -> CompletableFuture.runAsync(sender.pool::close, sender.loop).join());
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Queries are numbered from 0, in the order in which they are due. */
  private record Plan(long startNanos, long firstMeasured, long count) {}

  /** Sends every n-th query, from one thread. */
  private final class Sender {
    final EventLoop loop;
    final ConnectionPool pool;
    final CompletableFuture<Boolean> drained = new CompletableFuture<>();

    private final RandomGenerator random;
    private final Map<Long, Query> inFlight = new HashMap<>();
    private final Map<Long, Gateway> askedAt = new HashMap<>();
    private Plan plan = new Plan(0, 0, 0);
    private long next;
    private boolean timerSet;

    Sender(
        EventLoop loop,
        List<Gateway> gateways,
        boolean pgjdbc,
        RandomGenerator random,
        long first) {
      this.loop = loop;
      this.random = random;
      pool = new ConnectionPool(loop, mix.kinds(), gateways, pgjdbc, this::sendDue);
      next = first;
    }

    void start(Plan newPlan) {
      plan = newPlan;
      sendDue();
      noteIfDrained();
    }

    void cutShort() {
      long due = (long) ((System.nanoTime() - plan.startNanos()) / 1e9 * rate);
      start(new Plan(plan.startNanos(), plan.firstMeasured(), Math.min(plan.count(), due)));
    }

    void giveUp() {
      for (; next < plan.count(); next += senders.size()) {
        inFlight.put(next, mix.draw(random, System.currentTimeMillis()));
        end(next, UNANSWERED);
      }
      List.copyOf(inFlight.keySet()).forEach(number -> end(number, UNANSWERED));
    }

    private void sendDue() {
      while (next < plan.count() && !timerSet) {
        long waitNanos = dueNanos(next) - System.nanoTime();
        if (waitNanos > 0) {
          timerSet = true;
          var _ = loop.schedule(this::onTimer, waitNanos, TimeUnit.NANOSECONDS);
          return;
        }
        QueryConnection client = pool.take();
        if (client == null) {
          return;
        }
        long number = next;
        next += senders.size();
        send(number, client);
      }
    }

    private void onTimer() {
      timerSet = false;
      sendDue();
    }

    private void send(long number, QueryConnection client) {
      Query query = mix.draw(random, System.currentTimeMillis());
      inFlight.put(number, query);
      askedAt.put(number, client.gateway());
      attempt(number, query, client);
    }

    private void attempt(long number, Query query, QueryConnection client) {
      boolean sampled =
          query.kind().isDashboard()
              ? random.nextLong(mix.dashboardRate()) < DASHBOARD_SAMPLES_PER_SECOND
              : random.nextLong(mix.mainRate()) < SAMPLES_PER_SECOND;
      List<String> rows = sampled ? new ArrayList<>() : null;
      long sentNanos = System.nanoTime();
      client.send(
          query,
          rows,
          error -> {
            listener.tried(System.nanoTime() - sentNanos);
            if (error == null && rows != null) {
              results.addSample(new Answer(query, sentNanos, System.nanoTime(), rows));
            } else if (error != null && isRefusal(error)) {
              results.addRefusal(number >= plan.firstMeasured());
              if (retryAfter != null && inFlight.containsKey(number)) {
                listener.ended(client.gateway(), System.nanoTime() - dueNanos(number), error);
                Runnable again = () -> retry(number, query, client, error);
                var _ = loop.schedule(again, retryAfter.toNanos(), TimeUnit.NANOSECONDS);
                return;
              }
            }
            end(number, error);
            pool.giveBack(client);
          });
    }

    private void retry(long number, Query query, QueryConnection client, String refusal) {
      if (client.isOpen() && inFlight.containsKey(number)) {
        attempt(number, query, client);
      } else {
        end(number, refusal);
        pool.giveBack(client);
      }
    }

    private void end(long number, @Nullable String error) {
      Query query = inFlight.remove(number);
      if (query != null) {
        long latencyNanos = System.nanoTime() - dueNanos(number);
        results.add(query.kind(), number >= plan.firstMeasured(), latencyNanos, error);
        listener.settled(query.kind(), latencyNanos, error == null);
        Gateway gateway = askedAt.remove(number);
        if (gateway != null) {
          listener.ended(gateway, latencyNanos, error);
        }
        noteIfDrained();
      }
    }

    private void noteIfDrained() {
      if (next >= plan.count() && inFlight.isEmpty()) {
        drained.complete(true);
      }
    }

    private long dueNanos(long number) {
      return plan.startNanos() + (long) (number * 1e9 / rate);
    }
  }
}
