package io.tidemark.checker.workload;

import io.tidemark.checker.history.Call;
import io.tidemark.checker.history.Clock;
import io.tidemark.checker.history.Entry;
import io.tidemark.checker.schema.Lagging;
import io.tidemark.checker.schema.Migration;
import io.tidemark.checker.schema.Query;
import io.tidemark.checker.schema.Rankings;
import io.tidemark.checker.schema.Reload;
import io.tidemark.checker.schema.Schema;
import io.tidemark.checker.schema.TradeView;
import io.tidemark.checker.schema.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Runs all clients against a cluster, and records them. */
public final class Workload {

  static final long DRAIN_MILLIS = 3000;
  private static final Executor OWN_THREAD = task -> Thread.ofPlatform().daemon().start(task);

  private final List<String> gateways;
  private final Consumer<Entry> history;
  private final AtomicInteger newestView = new AtomicInteger();
  private final List<CompletableFuture<Void>> producers = new ArrayList<>();
  private final List<CompletableFuture<Void>> writers = new ArrayList<>();
  private final List<CompletableFuture<Void>> readers = new ArrayList<>();
  private final Lulls lulls;
  private volatile boolean writing = true;
  private volatile boolean reading = true;

  private Workload(List<String> gateways, Consumer<Entry> history, Lulls lulls) {
    this.lulls = lulls;
    this.gateways = gateways;
    this.history = history;
  }

  /**
   * Creates the tables, keeps up the load while {@code meanwhile} runs, and reads all once more.
   */
  public static void run(
      List<String> gateways,
      String brokers,
      Load load,
      Consumer<Entry> history,
      Runnable meanwhile) {
    load.validate();
    Topics topics = Topics.create(brokers);
    Workload workload = new Workload(gateways, history, new Lulls(load.lulls));
    workload.setUp(Schema.setUp(topics.brokers(), topics.names()));
    if (load.changes) {
      List.of(Reload.setUp(), Migration.setUp(), Revoker.setUp()).forEach(workload::setUp);
    }
    if (load.behind) {
      workload.setUp(Lagging.setUp());
    }
    if (load.windows) {
      workload.setUp(Windows.setUp(topics.brokers(), topics.names().getFirst()));
    }
    if (load.ordered) {
      workload.setUp(TradeView.setUp(topics.brokers(), topics.names()));
      workload.setUp(Rankings.setUp());
      workload.requireIndexes();
    }
    if (load.archive != null) {
      workload.setUp(Trimmer.setUp(load.archive, load));
    }
    SinkReader sinks = new SinkReader(topics, history);
    if (load.sinks) {
      workload.setUp(sinks.setUp());
    }
    history.accept(new Entry.Start(Clock.now(), gateways.size(), load.keys));
    if (load.archive != null) {
      history.accept(new Entry.Archiving(load.archive));
    }
    try {
      workload.startEvents(topics, load);
      workload.startClients(load);
      workload.startFurtherViews(load);
      if (load.changes) {
        workload.startChanges();
      }
      meanwhile.run();
    } finally {
      workload.finish(load);
    }
    if (load.sinks) {
      sinks.readAll(gateways);
    }
  }

  private void setUp(List<String> statements) {
    try (Session session = new Session(0, gateways.getFirst(), history)) {
      for (String sql : statements) {
        Call call = session.call(sql);
        if (!call.succeeded()) {
          throw new IllegalStateException(
              sql + " failed with " + call.code() + ": " + call.message());
        }
      }
    }
  }

  /** A query that passed its index by would check nothing of it. */
  private void requireIndexes() {
    try (Session session = new Session(0, gateways.getFirst(), history)) {
      for (Query query : Query.indexed()) {
        String plan = session.plan(query);
        if (!plan.contains(Rankings.INDEX_PREFIX)) {
          throw new IllegalStateException(query + " uses no index: " + plan);
        }
      }
    }
  }

  private void startEvents(Topics topics, Load load) {
    int inTransactions = load.eventsPerSecond / 4;
    for (EventProducer producer :
        List.of(
            new EventProducer(
                topics, EventProducer.Kind.PLAIN, load.eventsPerSecond - inTransactions, load),
            new EventProducer(topics, EventProducer.Kind.TRANSACTIONAL, inTransactions, load),
            new EventProducer(
                topics, EventProducer.Kind.UPSERTS, load.eventsPerSecond / 8, load))) {
      producers.add(spawn(() -> producer.runWhile(this::isProducing)));
    }
    LogReader reader = new LogReader(topics, history);
    writers.add(spawn(() -> reader.runWhile(() -> !producers.stream().allMatch(Future::isDone))));
    if (load.archive != null) {
      writers.add(
          repeat(new Trimmer(gateways, history, topics, load, reader::recorded), () -> writing));
    }
  }

  private boolean isProducing() {
    lulls.waitOut();
    return writing;
  }

  private void startClients(Load load) {
    AtomicInteger writerIds = new AtomicInteger();
    for (int gateway = 0; gateway < gateways.size(); gateway++) {
      for (int i = 0; i < load.writersPerGateway; i++) {
        writers.add(repeat(new TableWriter(gateways, history, gateway, writerIds), () -> writing));
      }
      readers.add(repeat(new Prober(gateways, history, gateway, load.keys), () -> reading));
      readers.add(repeat(new Dashboard(gateways, history, gateway), () -> reading));
      writers.add(repeat(new Auditor(gateways, history, gateway, newestView), () -> writing));
      subscribe(Subscriber.QUERIES);
    }
    writers.add(repeat(new ViewBuilder(gateways, history, newestView), () -> writing));
    writers.add(repeat(new Replacer(gateways, history, load.changes ? 5 : 2), () -> writing));
    readers.add(
        repeat(new Pinner(gateways, history, newestView, load.furtherViews()), () -> reading));
  }

  private void startFurtherViews(Load load) {
    Query[] queries = load.furtherViews().toArray(Query[]::new);
    for (int gateway = 0; queries.length > 0 && gateway < gateways.size(); gateway++) {
      readers.add(repeat(new Inspector(gateways, history, gateway, queries), () -> reading));
    }
    if (load.behind) {
      writers.add(repeat(new Laggard(gateways, history), () -> writing));
      readers.add(repeat(new Watcher(gateways, history), () -> reading));
    }
    if (load.ordered) {
      writers.add(repeat(new TwinBuilder(gateways, history), () -> writing));
      subscribe(List.of(Query.LEADERS, Query.WINNERS, Query.PAGE_BACKWARD));
    }
  }

  private void startChanges() {
    writers.add(repeat(new Reloader(gateways, history), () -> writing));
    writers.add(repeat(new Migrator(gateways, history), () -> writing));
    writers.add(repeat(new Revoker(gateways, history), () -> writing));
    for (int gateway = 0; gateway < gateways.size(); gateway++) {
      readers.add(
          repeat(new Inspector(gateways, history, gateway, Query.reloaded()), () -> reading));
      readers.add(
          repeat(new Inspector(gateways, history, gateway, Query.swapped()), () -> reading));
    }
    subscribe(List.of(Query.BULK_GROUPS, Query.BULK_BY_INDEX));
  }

  private void subscribe(List<Query> queries) {
    readers.add(
        repeat(
            new Subscriber(gateways, history, queries, () -> reading && !lulls.isQuiet()),
            () -> reading));
  }

  private void finish(Load load) {
    lulls.end();
    writing = false;
    try {
      producers.forEach(CompletableFuture::join);
      writers.forEach(CompletableFuture::join);
      Clock.sleepMillis(DRAIN_MILLIS);
      history.accept(new Entry.Finish(Clock.now()));
      for (int gateway = 0; gateway < gateways.size(); gateway++) {
        try (Auditor auditor = new Auditor(gateways, history, gateway, newestView)) {
          auditor.audit(0);
        }
      }
      try (Session session = new Session(0, gateways.getFirst(), history)) {
        load.furtherViews().forEach(query -> session.read(query, 0));
      }
      // Long enough to see that epochs advance with no input.
      Clock.sleepMillis(2000);
    } finally {
      reading = false;
      readers.forEach(CompletableFuture::join);
    }
  }

  private CompletableFuture<Void> repeat(Client client, BooleanSupplier running) {
    return spawn(() -> {
      try (client) {
        while (running.getAsBoolean()) {
          if (lulls.waitOut()) {
            client.wake();
          }
          client.step();
        }
      }
    });
  }

  private static CompletableFuture<Void> spawn(Runnable task) {
    return CompletableFuture.runAsync(task, OWN_THREAD);
  }
}
