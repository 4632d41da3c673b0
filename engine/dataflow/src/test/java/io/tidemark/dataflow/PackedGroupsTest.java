package io.tidemark.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import io.tidemark.types.SqlException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * With one shard even a few rows travel in blocks, and are added to packed groups in place. With
 * many shards the same rows are too few for that, and their groups keep the general form.
 */
class PackedGroupsTest {
  private static final int MANY_SHARDS = 128;
  private static final String COLUMNS =
      "id int, n int, big bigint, price numeric, name text, ts timestamptz, day date, ok boolean";
  private static final List<String> SUMS =
      List.of(
          "count(*)",
          "count(n)",
          "count(*) FILTER (WHERE ok)",
          "sum(n)",
          "sum(big)",
          "sum(price)",
          "sum(price) FILTER (WHERE NOT ok)",
          "avg(n)",
          "sum(100 / (n - 127))");
  private static final List<String> OTHERS =
      List.of(
          "min(n)",
          "max(big)",
          "min(price)",
          "max(price)",
          "min(ts)",
          "max(ts) FILTER (WHERE ok)",
          "max(day)",
          "bool_and(ok)",
          "count(DISTINCT name)",
          "count(DISTINCT big)",
          "count(DISTINCT ok)",
          "count(DISTINCT n % 5)");

  private final Random random = new Random();

  /** One value in so many lies at the edge of some field. */
  private int edgeOdds;

  private int usualScale;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void bothFormsGiveTheSameViews(long seed) {
    random.setSeed(seed * 0x9e3779b97f4a7c15L);
    edgeOdds = 8 << random.nextInt(7);
    usualScale = random.nextInt(4) == 0 ? 14 : 2;
    boolean retracts = seed % 3 == 0;
    String script = script(retracts);
    Engine packed = new Engine(1, seed).keepScratch(1 << 30).create(script).commit();
    Engine general = new Engine(MANY_SHARDS, seed).keepScratch(1 << 30).create(script).commit();
    Consumer<Consumer<Engine>> onBoth = List.of(packed, general)::forEach;

    List<String> live = new ArrayList<>();
    long packedStates = 0;
    for (int epoch = 0; epoch < 40; epoch++) {
      String[] gone =
          Stream.generate(() -> live.remove(random.nextInt(live.size())))
              .limit(retracts ? Math.min(live.size(), random.nextInt(80)) : 0)
              .toArray(String[]::new);
      String[] rows = Stream.generate(this::row).limit(40).toArray(String[]::new);
      live.addAll(List.of(rows));
      onBoth.accept(engine -> engine.insert("sales", rows));
      if (gone.length > 0) {
        onBoth.accept(engine -> engine.delete("sales", gone));
      }
      onBoth.accept(Engine::catchUp);

      for (String view : List.of("totals", "ranked", "regrouped", "joined")) {
        assertThat(outcome(packed, view))
            .as("%s in epoch %d of %s", view, epoch, script)
            .isEqualTo(outcome(general, view));
      }
      packedStates += states(packed).stream().filter(PackedGroupsTest::isPacked).count();
      if (epoch % 10 == 9) {
        onBoth.accept(Engine::restart);
      }
    }
    assertThat(packedStates).isPositive();
    assertThat(states(general)).noneMatch(PackedGroupsTest::isPacked);
  }

  /** The bytes are a stored format. */
  @Test
  void aGroupIsPackedWhenItGetsBusyAndGrowsUntilNoFormHoldsIt() {
    Engine engine =
        new Engine(1, 1)
            .keepScratch(1 << 30)
            .create(
                Sql.source("sales", "id int, n bigint, price numeric, name text")
                    + """
                    CREATE MATERIALIZED VIEW totals AS
                    SELECT id, count(*) AS a, sum(n) AS b, max(price), count(DISTINCT name) AS c
                    FROM sales GROUP BY id;
                    """)
            .commit();
    engine.insert("sales", "1,-2,1.50,DE").commit();
    assertThat(states(engine)).noneMatch(PackedGroupsTest::isPacked);

    for (int epoch = 0; epoch < 20; epoch++) {
      engine.insert("sales", "1,-2,1.50,DE", "2,NULL,NULL,NULL").commit();
    }
    assertThat(hex(engine))
        .containsExactlyInAnyOrder(
            "0a00454500000000155affc712000000", "02000000000000001400000000000000");

    engine.insert("sales", "1,1000000,0.99,FR", "2,4611686018427387904,NULL,NULL").commit();
    assertThat(states(engine)).filteredOn(PackedGroupsTest::isPacked).hasSize(1);
    assertThat(hex(engine)).contains("0a0045454752000000000000000016a085d01b4b00000000");
    assertThat(engine.read("totals"))
        .containsExactly("1,22,999958,1.50,2", "2,21,4611686018427387904,NULL,0");
  }

  /** A group that got only the retraction in one pass would look empty, and lose its sum. */
  @Test
  void aGroupsBlocksAndRecordsStayTogetherBesideMegabytesOfLongKeys() {
    Engine engine =
        new Engine(1, 1)
            .keepScratch(1 << 30)
            .create(
                """
                CREATE TABLE sales (name text, n int);
                CREATE MATERIALIZED VIEW totals AS SELECT name, sum(n) FROM sales GROUP BY name;
                """)
            .commit();
    for (int i = 0; i < 20; i++) {
      engine.insert("sales", "a" + i + ",1", "b" + i + ",1").commit();
    }
    // Lanes that have had no rows since a restart combine them, and the others send blocks.
    engine.restart().insert("sales", "c,1", "d,1").commit();

    for (int i = 0; i < 20; i++) {
      engine.insert("sales", "a" + i + ",100").delete("sales", "a" + i + ",100");
    }
    engine
        .insert(
            "sales",
            IntStream.range(0, 3000)
                .mapToObj(i -> "x".repeat(3000) + i + ",1")
                .toArray(String[]::new))
        .catchUp();

    assertThat(engine.read("totals").stream().filter(row -> row.startsWith("a")))
        .hasSize(20)
        .allMatch(row -> row.endsWith(",1"));
  }

  private String script(boolean retracts) {
    String key = any(List.of("id", "id", "'a key that takes more than three words ' || id"));
    String calls =
        IntStream.range(0, 1 + random.nextInt(5))
            .mapToObj(i -> any(retracts || random.nextBoolean() ? SUMS : OTHERS) + " AS c" + i)
            .collect(Collectors.joining(", "));
    return (retracts ? "CREATE TABLE sales (" + COLUMNS + ");" : Sql.source("sales", COLUMNS))
        + """
        CREATE MATERIALIZED VIEW totals AS SELECT %s AS k, %s FROM sales GROUP BY 1;
        CREATE MATERIALIZED VIEW ranked AS SELECT * FROM totals ORDER BY c0 DESC, k LIMIT 3;
        CREATE MATERIALIZED VIEW regrouped AS SELECT c0, count(*) FROM totals GROUP BY c0;
        CREATE MATERIALIZED VIEW joined AS
        SELECT a.*, b.count FROM totals AS a JOIN regrouped AS b USING (c0);
        """
            .formatted(key, calls);
  }

  private String row() {
    return String.join(
        ",",
        Integer.toString(random.nextInt(1 + random.nextInt(90))),
        orNull(() -> number(Integer.SIZE - 1)),
        orNull(() -> number(Long.SIZE)),
        orNull(() ->
            BigDecimal.valueOf(number(59), isEdge() ? random.nextInt(17) : usualScale)
                .toPlainString()),
        orNull(() -> isEdge() ? "é".repeat(random.nextInt(5)) : "x" + random.nextInt(6)),
        orNull(() ->
            isEdge()
                ? any(List.of("1827-04-16", "1827-04-17", "2112-09-17", "2112-09-18", "infinity"))
                : "2027-01-01 00:00:" + random.nextInt(60)),
        orNull(() -> isEdge() ? "9999-01-01" : "1969-12-" + random.nextInt(10, 32)),
        orNull(() -> random.nextInt(8) == 0 ? "f" : "t"));
  }

  private long number(int bits) {
    long near = isEdge() ? (random.nextBoolean() ? 1L : -1L) << random.nextInt(bits) : 0;
    return near + random.nextInt(-2, 3);
  }

  private boolean isEdge() {
    return random.nextInt(edgeOdds) == 0;
  }

  private String orNull(Supplier<Object> value) {
    return random.nextInt(5) == 0 ? "NULL" : value.get().toString();
  }

  private String any(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Returns a view's rows, or else its error with whatever single groups give. */
  private static List<Object> outcome(Engine engine, String view) {
    try {
      return List.of(engine.read(view));
    } catch (SqlException e) {
      List<Object> groups = new ArrayList<>(List.of(e.state()));
      for (int id = 0; id < 90 && view.equals("totals"); id++) {
        try {
          groups.add(engine.lookUp(view, Integer.toString(id)));
        } catch (SqlException failed) {
          groups.add(failed.state());
        }
      }
      return groups;
    }
  }

  private static List<byte[]> states(Engine engine) {
    TableId table = StoredLayouts.of(engine.catalog(), engine.relation("totals").id()).table();
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    for (int shard = 0; shard < engine.shardCount(); shard++) {
      engine.shard(shard).scan(table, KeyRange.ALL, null, Integer.MAX_VALUE, keys, values);
    }
    return IntStream.range(0, values.size).mapToObj(values::bytes).toList();
  }

  private static List<String> hex(Engine engine) {
    return states(engine).stream().map(HexFormat.of()::formatHex).toList();
  }

  private static boolean isPacked(byte[] state) {
    return (state[0] & 3) == 2 && state[1] >> 1 == 0;
  }
}
