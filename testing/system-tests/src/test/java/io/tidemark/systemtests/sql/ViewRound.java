package io.tidemark.systemtests.sql;

import static io.tidemark.testkit.Waiting.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.testkit.RandomQueries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed's story: views are created among random writes and failures, and after every step each
 * must hold what PostgreSQL computes from scratch.
 */
final class ViewRound {
  private static final int STEPS = 16;

  /** Views are created before these steps, at first on empty tables. */
  private static final List<Integer> CREATIONS = List.of(0, 2, 4, 6, 9);

  private static final int VIEWS_AT_ONCE = 5;

  /** Larger views feed no others, or joins of joins would grow without bound. */
  private static final int MOST_ROWS_OF_AN_INPUT = 8;

  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Servers servers;
  private final Connection oracle;
  private final Events events;
  private final long seed;
  private final RandomGenerator random;
  private final RandomWrites writes;
  private final Tally tally;
  private final Map<String, String> views = new LinkedHashMap<>();
  private final List<String> smallViews = new ArrayList<>();
  private final List<String> story = new ArrayList<>();
  private final List<Integer> running = new ArrayList<>();
  private int names;

  /** What the rounds have covered, and what they found. */
  static final class Tally {
    final SortedMap<String, Integer> counts = new TreeMap<>();
    final List<String> disagreements = new ArrayList<>();

    void count(String what) {
      counts.merge(what, 1, Integer::sum);
    }
  }

  ViewRound(Servers servers, Connection oracle, Events events, long seed, Tally tally) {
    this.servers = servers;
    this.oracle = oracle;
    this.events = events;
    this.seed = seed;
    this.tally = tally;
    random = new SplittableRandom(seed);
    writes = new RandomWrites(random);
    IntStream.range(0, servers.nodes()).forEach(running::add);
  }

  /** Plays the story. A node is killed during one step, and later it or all nodes restart. */
  void play() throws SQLException {
    int killStep = random.nextInt(1, STEPS - 5);
    int restartStep = killStep + random.nextInt(1, 5);
    RandomWrites.tables().forEach(table -> change(RandomWrites.definition(table)));
    createSource();
    for (int step = 0; step < STEPS; step++) {
      CompletableFuture<?> fault =
          step == killStep ? killOne() : CompletableFuture.completedFuture(0);
      if (CREATIONS.contains(step)) {
        createViews();
        compare();
      }
      if (step == 0) {
        RandomWrites.tables().forEach(table -> change(writes.insert(table)));
      }
      change(writes.next());
      if (random.nextInt(4) > 0) {
        sendEvent();
      }
      fault.join();
      if (step == restartStep) {
        restart();
      }
      compare();
    }
    change("drop table " + String.join(", ", RandomWrites.tables()) + " cascade");
    change("drop table events cascade", "drop source events cascade");
  }

  /** Returns at once, so that the kill falls among the next statements. */
  private CompletableFuture<?> killOne() {
    int victim = anyNode();
    running.remove(Integer.valueOf(victim));
    story.add("-- node " + victim + " is killed");
    tally.count("kills of one node");
    return CompletableFuture.runAsync(
        () -> servers.cluster().kill(victim),
        CompletableFuture.delayedExecutor(random.nextInt(60), TimeUnit.MILLISECONDS));
  }

  private void restart() {
    if (random.nextInt(3) == 0) {
      servers.cluster().kill(running.stream().mapToInt(node -> node).toArray());
      story.add("-- all nodes are killed");
      tally.count("kills of all nodes");
    }
    servers.cluster().restart();
    story.add("-- all nodes run again");
    running.clear();
    IntStream.range(0, servers.nodes()).forEach(running::add);
  }

  /**
   * To PostgreSQL the source is a table. One view reads it from the start, or it would not advance.
   */
  private void createSource() {
    change("create table events " + Events.COLUMNS, events.definition());
    String view = "create materialized view all_events as select a, b from events";
    succeed(Answer.of(oracle, view));
    succeed(ask(anyNode(), view));
  }

  private void sendEvent() {
    String a = writes.wholeValue();
    String b = writes.value();
    String insert = "insert into events values (%s, %s)".formatted(a, b);
    story.add(insert + "; -- through Kafka");
    succeed(Answer.of(oracle, insert));
    succeed(ask(anyNode(), events.send(random.nextInt(Events.PARTITIONS), a, b)));
  }

  private void change(String sql) {
    change(sql, sql);
  }

  private void change(String forPostgres, String forCluster) {
    story.add(forCluster + ";");
    Answer expected = succeed(Answer.of(oracle, forPostgres));
    assertThat(ask(anyNode(), forCluster)).as(this::story).isEqualTo(expected);
  }

  private Answer.Rows succeed(Answer answer) {
    assertThat(answer).as(this::story).isInstanceOf(Answer.Rows.class);
    return (Answer.Rows) answer;
  }

  /** Returns what a new view may read. Some read the source alone, so that nothing is retracted. */
  private List<String> inputs() {
    List<String> inputs = new ArrayList<>(List.of("events"));
    if (random.nextInt(4) > 0) {
      inputs.addAll(RandomWrites.tables());
      for (int i = 0; i < 2 && !smallViews.isEmpty(); i++) {
        inputs.add(smallViews.get(random.nextInt(smallViews.size())));
      }
    }
    return inputs;
  }

  private void createViews() {
    Map<String, String> drawn = new LinkedHashMap<>();
    while (drawn.size() < VIEWS_AT_ONCE) {
      String name = "view" + names++;
      String sql =
          "create materialized view %s as %s"
              .formatted(name, new RandomQueries(random.nextLong(), inputs()).query());
      // PostgreSQL refuses some full joins.
      if (!Answer.of(oracle, sql).isRefusal()) {
        drawn.put(name, sql);
      }
    }
    Map<String, CompletableFuture<Answer>> answers = new LinkedHashMap<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      drawn.forEach((name, sql) -> {
        int node = anyNode();
        answers.put(name, CompletableFuture.supplyAsync(() -> ask(node, sql), threads));
      });
    }
    drawn.forEach((name, sql) -> admit(name, sql, requireNonNull(answers.get(name)).join()));
  }

  private void admit(String name, String sql, Answer answer) {
    if (answer instanceof Answer.Rows) {
      story.add(sql + ";");
      views.put(name, sql);
      tally.count("views");
      if (sql.matches(".* as .* view\\d+ x\\d+.*")) {
        tally.count("views on views");
      }
    } else if (answer.isRefusal()) {
      tally.count("refused: " + answer);
    } else {
      tally.disagreements.add("%s%n%s%nfails with %s".formatted(story(), sql, answer));
    }
  }

  /** A view that differs is reported once, and then left alone. */
  private void compare() throws SQLException {
    smallViews.clear();
    try (Connection gateway = servers.cluster().connect(anyNode())) {
      for (String view : List.copyOf(views.keySet())) {
        succeed(Answer.of(oracle, "refresh materialized view " + view));
        String query = "select * from " + view;
        Answer.Rows expected = succeed(Answer.of(oracle, query));
        Answer actual = patiently(() -> Answer.of(gateway, query));
        tally.count(expected.rows().isEmpty() ? "empty results" : "results with rows");
        if (!(actual instanceof Answer.Rows rows
            && rows.canonical().equals(expected.canonical()))) {
          tally.disagreements.add(
              "%s%n%s%nholds    %s%nand not %s"
                  .formatted(story(), views.remove(view), actual, expected));
        } else if (expected.rows().size() <= MOST_ROWS_OF_AN_INPUT) {
          smallViews.add(view);
        }
      }
    }
  }

  private Answer ask(int node, String sql) {
    return patiently(() -> servers.ask(node, sql));
  }

  /** Repeats a statement while the cluster is recovering, which promises that it had no effect. */
  private static Answer patiently(Supplier<Answer> statement) {
    return eventually().atMost(PATIENCE).until(statement::get, Answer::isFinal);
  }

  private int anyNode() {
    return running.get(random.nextInt(running.size()));
  }

  private String story() {
    return "-- seed " + seed + "\n" + String.join("\n", story);
  }
}
