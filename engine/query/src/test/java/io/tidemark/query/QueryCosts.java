package io.tidemark.query;

import com.sun.management.ThreadMXBean;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.storage.Retention;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.Store;
import io.tidemark.storage.TableId;
import io.tidemark.storage.node.Stores;
import io.tidemark.types.Batch;
import io.tidemark.types.BytesVector;
import io.tidemark.types.DecimalVector;
import io.tidemark.types.LongVector;
import io.tidemark.types.NodeId;
import io.tidemark.types.Stamp;
import io.tidemark.types.Vector;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints what Marrowgate's queries cost on a real store. Run it from the module's folder, with a
 * scratch folder and the number of items, which is also that of buyers. Each query meets a new
 * epoch in every sixteenth run, as it does at Marrowgate's rates.
 */
final class QueryCosts {
  private static final int SHARDS = 256;
  private static final int SELLERS = 100_000;
  private static final int HOURS = 24;
  private static final int COUNTRIES = 40;
  private static final int RUNS_PER_EPOCH = 16;
  private static final int EPOCH_EVENTS = 500_000;
  private static final int SCAN_THREADS = 4;
  private static final int KEY_SETS = 4096;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final Store store;
  private final Database database;
  private final int items;
  private final SplittableRandom random = new SplittableRandom(1);

  private QueryCosts(Store store, int items) {
    this.store = store;
    this.items = items;
    database =
        new Database(IntStream.range(0, SHARDS).mapToObj(i -> store.create(i).writer()).toList());
  }

  public static void main(String[] args) {
    SystemPlatform.Settings settings =
        new SystemPlatform.Settings(
            new NodeId("n"), "costs", "127.0.0.1:0", "127.0.0.1:0", Path.of(args[0]));
    try (SystemPlatform platform = new SystemPlatform(settings);
        Store store = Stores.open(platform, 16L << 30);
        ExecutorService pool = Executors.newFixedThreadPool(SCAN_THREADS)) {
      QueryCosts costs = new QueryCosts(store, Integer.parseInt(args[1]));
      costs.load();
      costs.measureAll(pool);
    }
  }

  private void load() {
    database.create(
        Database.example("sources.sql")
            + Database.example("views.sql")
            + Database.example("dashboards.sql"));
    for (int first = 0; first < items; first += EPOCH_EVENTS) {
      database.ingest("orders", orders(first, Math.min(items, first + EPOCH_EVENTS)));
      Stamp stamp = new Stamp(1, first / EPOCH_EVENTS + 1);
      IntStream.range(0, SHARDS).forEach(shard -> store.shard(shard).seal(stamp));
      store.sync().join();
      store.retain(new Retention(stamp, stamp.epoch(), new long[0], _ -> false));
    }
  }

  private Batch orders(int from, int to) {
    Vector[] columns = Batch.vectorsOf(database.relation("orders").types());
    for (long i = from; i < to; i++) {
      long[] leading = {
        i, i / SELLERS % HOURS * 3_600_000_000L + random.nextLong(3_600_000_000L), i, i % SELLERS, i
      };
      for (int column = 0; column < leading.length; column++) {
        ((LongVector) columns[column]).add(leading[column]);
      }
      ((BytesVector) columns[5]).add("placed");
      ((LongVector) columns[6]).add(1 + random.nextInt(1 + SELLERS / (int) (1 + i % SELLERS)));
      ((DecimalVector) columns[7]).add(random.nextInt(100_000), 2);
      ((BytesVector) columns[8]).add("C" + random.nextInt(COUNTRIES));
    }
    return new Batch(columns, to - from);
  }

  private void measureAll(Executor pool) {
    List<String> queries =
        ParsedStatement.parseAll(Database.example("queries.sql")).stream()
            .map(ParsedStatement::text)
            .toList();
    Supplier<String> item = () -> Integer.toString(random.nextInt(items));
    Supplier<String> basket =
        () -> Stream.generate(item).limit(8).collect(Collectors.joining(",", "{", "}"));
    Supplier<String> seller = () -> Integer.toString(random.nextInt(SELLERS));
    // All queries run before the last round, so that it meets code compiled for the whole mix.
    for (int round = 0; round < 3; round++) {
      for (boolean inPlace : new boolean[] {false, true}) {
        Access access = new Access(inPlace, Runnable::run);
        String place = inPlace ? ", in place" : ", by request";
        measure("price_check" + place, queries.get(0), access, 1_000_000, List.of(item));
        measure("basket_check" + place, queries.get(1), access, 200_000, List.of(basket));
        measure("fraud_check" + place, queries.get(2), access, 1_000_000, List.of(item));
        measure("seller_dashboard" + place, queries.get(3), access, 100_000, List.of(seller));
      }
      measureDashboards(seller);
      measure("leaderboard", queries.get(4), new Access(true, Runnable::run), 20_000, List.of());
      measure("audit, one thread", queries.get(5), new Access(true, Runnable::run), 1, List.of());
      measure("audit, on the pool", queries.get(5), new Access(true, pool), 1, List.of());
    }
  }

  private void measureDashboards(Supplier<String> seller) {
    List<ParsedStatement> queries =
        ParsedStatement.parseAll(Database.example("dashboard-queries.sql"));
    Supplier<String> storefront = () -> "store-" + seller.get();
    Supplier<String> group =
        () -> Stream.generate(storefront).limit(5).collect(Collectors.joining(",", "{", "}"));
    String lastHour = "1970-01-01 %02d".formatted(Math.clamp(items / SELLERS, 1, HOURS) - 1);
    Supplier<String> hourAgo = () -> lastHour + ":00:00." + random.nextInt(1_000_000);
    Access access = new Access(true, Runnable::run);
    measure("headline", queries.get(0).text(), access, 100_000, List.of());
    measure("country_board", queries.get(1).text(), access, 100_000, List.of());
    measure(
        "country_chart",
        queries.get(2).text(),
        access,
        100_000,
        List.of(() -> "C" + random.nextInt(COUNTRIES), hourAgo));
    measure("market_chart", queries.get(3).text(), access, 20_000, List.of(() -> lastHour + ":45"));
    measure("storefront", queries.get(4).text(), access, 50_000, List.of(storefront));
    measure("storefront_group", queries.get(5).text(), access, 20_000, List.of(group));
    measure(
        "seller_page",
        queries.get(7).text(),
        access,
        50_000,
        List.of(() -> "" + (1000 + random.nextInt(50_000))));
  }

  private void measure(
      String name, String sql, Access access, int runs, List<Supplier<String>> parameters) {
    Client client = new Client(database);
    Client.Prepared prepared = client.prepare(sql);
    List<QueryContext> contexts =
        Stream.generate(() -> parameters.stream().map(Supplier::get).toArray(String[]::new))
            .limit(KEY_SETS)
            .map(values -> client.context(prepared.bound(), access, values))
            .toList();
    long rows = 0;
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    long start = System.nanoTime();
    for (int run = 0; run < runs; run++) {
      access.changedEpoch += run % RUNS_PER_EPOCH == 0 ? 1 : 0;
      rows += countRows(prepared.query(), contexts.get(run % KEY_SETS));
    }
    System.out.printf(
        "%-30s %12.2f us %10d bytes %4d rows%n",
        name,
        (System.nanoTime() - start) / 1e3 / runs,
        (THREADS.getCurrentThreadAllocatedBytes() - allocated) / runs,
        rows / runs);
  }

  private static long countRows(PreparedQuery query, QueryContext context) {
    long count = 0;
    try (Cursor cursor = query.open(context)) {
      while (true) {
        switch (cursor.next()) {
          case Step.Rows(Batch rows) -> count += rows.size();
          case Step.Wait(CompletableFuture<?> ready) -> ready.join();
          case Step.Done _ -> {
            return count;
          }
        }
      }
    }
  }

  private final class Access implements ShardAccess {
    private final ShardReader[] readers = new ShardReader[SHARDS];
    private final ReadCache cache = new ReadCache(64 << 20);
    private long changedEpoch = database.epoch();
    private final boolean inPlace;
    private final Executor executor;

    Access(boolean inPlace, Executor executor) {
      this.inPlace = inPlace;
      this.executor = executor;
      Arrays.setAll(readers, shard -> store.shard(shard).snapshot(store.shard(shard).head()));
    }

    @Override
    public ReadCache cache() {
      return cache;
    }

    @Override
    public BitSet shardsWith(TableId table) {
      BitSet shards = new BitSet();
      store.directory().addShardsWith(table, Long.MAX_VALUE, SHARDS, shards);
      return shards;
    }

    @Override
    public long unchangedSince(TableId table, boolean singleton, long epoch) {
      return changedEpoch;
    }

    @Override
    public int shardCount() {
      return SHARDS;
    }

    @Override
    public ShardReader local(int shard) {
      return inPlace ? readers[shard] : null;
    }

    @Override
    public CompletableFuture<byte[]> read(int shard, byte[] request, boolean bulk) {
      return CompletableFuture.supplyAsync(
          () -> database.requests.read(request, readers[shard], _ -> null), executor);
    }
  }
}
