package io.tidemark.storage.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.tidemark.runtime.system.SystemPlatform;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.Retention;
import io.tidemark.storage.Rows;
import io.tidemark.storage.Shard;
import io.tidemark.storage.ShardReader;
import io.tidemark.storage.TestNode;
import io.tidemark.storage.file.FileKind;
import io.tidemark.storage.file.LogReader;
import io.tidemark.storage.file.LogRecord;
import io.tidemark.storage.file.WriteAheadLog;
import io.tidemark.storage.shard.Checkpoint;
import io.tidemark.storage.shard.Horizon;
import io.tidemark.types.BytesVector;
import io.tidemark.types.Stamp;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a store has taken in, it writes out and reads back in a process with little heap. */
class SmallHeapTest {
  private static final String HEAP = "-Xmx48m";
  private static final String WIDE = "w".repeat(400_000);
  private static final List<String> KEYS = Rows.keys(200);

  enum Story {
    WIDE_ROWS,
    MANY_PINS,
    MANY_ROWS,
    MANY_LOG_FILES,
    DAMAGED_LENGTH
  }

  @ParameterizedTest
  @EnumSource
  void theHeapIsEnough(Story story, @TempDir Path folder) throws Exception {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                HEAP,
                "-XX:+ExitOnOutOfMemoryError",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeapTest.class.getName(),
                story.name(),
                folder.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      int status = process.waitFor();
      assertThat(status).as(Files.readString(output)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] arguments) throws IOException {
    Path folder = Path.of(arguments[1]);
    try (SystemPlatform platform = TestNode.realPlatform(folder, "here")) {
      switch (Story.valueOf(arguments[0])) {
        case WIDE_ROWS -> wideRows(platform);
        case MANY_PINS -> manyPins(platform);
        case MANY_ROWS -> manyRows(platform);
        case MANY_LOG_FILES -> manyLogFiles(platform);
        case DAMAGED_LENGTH -> damagedLength(platform, folder);
      }
    }
  }

  private static void wideRows(SystemPlatform platform) {
    Stamp pin;
    try (NodeStore store = open(platform, 1 << 30)) {
      NodeShard shard = (NodeShard) store.create(0);
      pin = putEach(store, WIDE);
      putEach(store, WIDE + "new", pin.epoch());
      checkpoint(store, Checkpoint.Reason.SPILL);
      assertThat(count(shard.snapshot(pin))).isEqualTo(KEYS.size());
      checkpoint(store, Checkpoint.Reason.REWRITE);
    }
    try (NodeStore store = open(platform, 1 << 30)) {
      assertThat(Rows.get(store.shard(0).snapshot(pin), Rows.STOCK, KEYS.getLast()))
          .isEqualTo(WIDE);
    }
    // Now no row fits in memory, so each is fetched before it is deleted.
    try (NodeStore store = open(platform, 64 << 20)) {
      Shard shard = store.shard(0);
      BytesVector nulls = new BytesVector();
      KEYS.forEach(_ -> nulls.addNull());
      shard.writer().put(Rows.STOCK, Rows.vector(KEYS), nulls);
      assertThat(count(shard.writer())).isZero();
    }
  }

  private static void manyPins(SystemPlatform platform) {
    long[] pins = LongStream.rangeClosed(1, 750).toArray();
    int epochs = 1100;
    int shards = 32;
    try (NodeStore store = open(platform, 1 << 30)) {
      IntStream.range(0, shards).forEach(store::create);
      for (int epoch = 1; epoch <= epochs; epoch++) {
        Stamp stamp = new Stamp(1, epoch);
        for (int shard = 0; shard < shards; shard++) {
          Rows.put(store.shard(shard), Rows.STOCK, "lamp", "" + epoch);
          store.shard(shard).seal(stamp);
        }
        store.files.log.write();
        store.retain(new Retention(stamp, epoch, pins, _ -> false));
      }
      store.sync().join();
    }
    try (NodeStore store = open(platform, 1 << 30)) {
      assertThat(store.shard(0).head().epoch()).isEqualTo(epochs);
    }
  }

  private static void manyRows(SystemPlatform platform) {
    Stamp stamp = new Stamp(1, 1);
    BulkLoader loader = new BulkLoader(platform.disk());
    loader.load(
        0,
        List.of(stamp),
        sink -> {
          for (int first = 0; first < 18_000_000; first += 1000) {
            BytesVector keys = new BytesVector();
            BytesVector values = new BytesVector();
            for (int key = first; key < first + 1000; key++) {
              keys.add(Ints.toByteArray(key));
              values.add("");
            }
            sink.add(Rows.PRICES, keys, values);
          }
        });
    loader.finish();
    try (NodeStore store = open(platform, 128 << 20)) {
      assertThat(Rows.get(store.shard(0).snapshot(stamp), Rows.PRICES, "\0abc")).isEmpty();
    }
  }

  /** A transfer looks deltas up and a restart reads them in order, each across all files. */
  private static void manyLogFiles(SystemPlatform platform) {
    WriteAheadLog log = new WriteAheadLog(platform.disk(), 0);
    log.limitFileBytes(1);
    byte[] changes = WIDE.getBytes(UTF_8);
    Map<Long, Stamp> logged = new TreeMap<>();
    for (int epoch = 1; epoch <= 200; epoch++) {
      Stamp stamp = new Stamp(1, epoch);
      LogRecord record =
          new LogRecord.Append(
              1, 0, new Stamp(1, epoch - 1), stamp, new Horizon(0, new long[0]), changes);
      logged.put(log.append(record), stamp);
      log.write();
    }
    log.close();
    assertThat(FileKind.LOG.list(platform.disk())).hasSameSizeAs(logged.keySet());
    try (LogReader reader = log.openReader()) {
      logged.forEach((position, stamp) ->
          assertThat(reader.find(position, 1, stamp).changes()).isEqualTo(changes));
      List<Long> read = new ArrayList<>();
      reader.forEach((_, position) -> read.add(position));
      assertThat(read).containsExactlyElementsOf(logged.keySet());
    }
  }

  private static void damagedLength(SystemPlatform platform, Path folder) throws IOException {
    try (NodeStore store = open(platform, 1 << 30)) {
      store.create(0);
      putEach(store, WIDE);
    }
    overstateFirstFrames(folder, ".log");
    try (NodeStore store = open(platform, 1 << 30)) {
      store.create(0);
      putEach(store, WIDE);
      checkpoint(store, Checkpoint.Reason.REWRITE);
    }
    overstateFirstFrames(folder, ".segment");
    try (NodeStore store = open(platform, 1 << 30)) {
      assertThat(store.shard(0)).isNull();
    }
  }

  /** Sets the bit for 64 MiB in their lengths. */
  private static void overstateFirstFrames(Path folder, String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path : all.filter(each -> each.toString().endsWith(suffix)).toList()) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          file.seek(3);
          file.write(4);
          file.setLength(Math.max(file.length(), 70 << 20));
        }
      }
    }
  }

  /** The log is never due for trimming, so only the test writes checkpoints. */
  private static NodeStore open(SystemPlatform platform, long memoryBytes) {
    return (NodeStore) new StoreOpener(platform, new StoreLimits(memoryBytes, 1L << 32, 0)).get();
  }

  private static Stamp putEach(NodeStore store, String value, long... pins) {
    Shard shard = store.shard(0);
    for (String key : KEYS) {
      Rows.put(shard, Rows.STOCK, key, value);
      Stamp stamp = shard.seal(new Stamp(1, shard.head().epoch() + 1)).stamp();
      store.files.log.write();
      store.retain(new Retention(stamp, stamp.epoch(), pins, _ -> false));
    }
    store.sync().join();
    ((NodeShard) shard).replica.state.collect(new Horizon(shard.head().epoch(), pins), _ -> false);
    return shard.head();
  }

  private static void checkpoint(NodeStore store, Checkpoint.Reason reason) {
    StoredReplica replica = ((NodeShard) store.shard(0)).replica;
    AtomicBoolean done = new AtomicBoolean();
    while (!done.get()) {
      replica.ifUnclaimed(() -> store.checkpointer.write(replica, reason, () -> done.set(true)));
    }
    store.checkpointer.save();
  }

  private static int count(ShardReader reader) {
    BytesVector keys = new BytesVector();
    BytesVector values = new BytesVector();
    int rows = 0;
    for (byte[] after = null; ; after = keys.bytes(keys.size - 1)) {
      boolean more = reader.scanPage(Rows.STOCK, KeyRange.ALL, after, 256, keys, values);
      rows += keys.size;
      if (!more) {
        return rows;
      }
    }
  }
}
