import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Compares two forms of replica on one thread: (A) an index with an undo log and whole checkpoints,
 * and (B) sorted segments with tiered merges. A row is four words: a hashed key and a value. Files
 * are counted, not written. Run with {@code java -Xmx12g -XX:+UseTransparentHugePages}.
 */
public class ReplicaForms {
  static final int SHARDS = 64, EPOCHS = 400, EVENTS = 625_000 / 4, W = 4, FAN = 4;
  static long sink;

  static final class Index {
    long[] slots = new long[1024], rows = new long[1024 * 5], undo = new long[1 << 16];
    int size, undoAt;
    long logged;

    int home(long key) {
      return (int) ((key >>> 32) * slots.length >>> 31);
    }

    int find(long key, boolean add) {
      int mask = slots.length - 1, at = home(key);
      for (long slot; (slot = slots[at]) != 0; at = at + 1 & mask) {
        if (slot >>> 32 == key >>> 32 && rows[(int) slot] == key) return (int) slot;
      }
      if (!add) return 0;
      int row = ++size * 5;
      if (row + 5 > rows.length) rows = Arrays.copyOf(rows, rows.length * 3 / 2);
      rows[row] = key;
      slots[at] = key >>> 32 << 32 | row;
      return row;
    }

    void apply(long[] delta, boolean versions) {
      while ((size + delta.length / W) * 4L > slots.length * 3L) {
        long[] old = slots;
        slots = new long[old.length * 2];
        for (long slot : old) {
          if (slot == 0) continue;
          int at = home(slot);
          while (slots[at] != 0) at = at + 1 & slots.length - 1;
          slots[at] = slot;
        }
      }
      for (int from = 0; from < delta.length; from += 256 * W) {
        int to = Math.min(delta.length, from + 256 * W);
        long touched = 0;
        for (int i = from; i < to; i += W) touched += slots[home(delta[i])];
        for (int i = from; i < to; i += W) touched += rows[(int) slots[home(delta[i])]];
        sink += touched;
        for (int i = from; i < to; i += W) {
          int row = find(delta[i], true);
          if (versions) {
            undoAt = undoAt + 10 > undo.length ? 0 : undoAt + 5;
            for (int w = 0; w < 5; w++) undo[undoAt + w] = rows[row + w];
          }
          for (int w = 1; w < W; w++) rows[row + w] = delta[i + w];
          rows[row + 4] = undoAt;
        }
      }
    }

    /** Returns the bytes written: the delta, and a checkpoint once the log equals the rows. */
    long persist(long[] delta) {
      logged += delta.length / W;
      if (logged < size) return delta.length * 8L;
      logged = 0;
      long[] out = new long[size * W + W];
      int n = 0;
      for (long slot : slots) {
        for (int w = 0; w < W; w++) out[n + w] = rows[(int) slot + w];
        n += slot == 0 ? 0 : W;
      }
      sink += out[0];
      return (delta.length + n) * 8L;
    }
  }

  static final class Segments {
    final List<long[]> runs = new ArrayList<>();
    final List<Integer> tiers = new ArrayList<>();

    long add(long[] sorted) {
      runs.add(sorted);
      tiers.add(0);
      long written = sorted.length * 8L;
      while (runs.size() >= FAN && tiers.get(runs.size() - FAN).equals(tiers.getLast())) {
        written += mergeLast(FAN, tiers.getLast() + 1);
      }
      long total = runs.stream().mapToLong(run -> run.length).sum();
      if (runs.size() > FAN && total > 2L * runs.getFirst().length) {
        written += mergeLast(runs.size(), 99);
      }
      return written;
    }

    long mergeLast(int count, int tier) {
      long[] merged = runs.removeLast();
      tiers.removeLast();
      for (int i = 1; i < count; i++) {
        merged = merge(runs.removeLast(), merged);
        tiers.removeLast();
      }
      runs.add(merged);
      tiers.add(tier);
      return merged.length * 8L;
    }

    static long[] merge(long[] older, long[] newer) {
      long[] out = new long[older.length + newer.length];
      int i = 0, j = 0, n = 0;
      for (; i < older.length && j < newer.length; n += W) {
        long a = older[i], b = newer[j];
        long[] from = a < b ? older : newer;
        int at = a < b ? i : j;
        for (int w = 0; w < W; w++) out[n + w] = from[at + w];
        i += a <= b ? W : 0;
        j += b <= a ? W : 0;
      }
      System.arraycopy(older, i, out, n, older.length - i);
      n += older.length - i;
      System.arraycopy(newer, j, out, n, newer.length - j);
      return Arrays.copyOf(out, n + newer.length - j);
    }

    long get(long key) {
      for (long[] run : runs.reversed()) {
        int n = run.length / W, at = (int) ((key >>> 32) * n >>> 31);
        at = Math.clamp(at + (((key >> 32) - (run[at * W] >> 32)) * n >> 31), 0, n - 1);
        while (at > 0 && run[at * W] > key) at--;
        while (at < n - 1 && run[at * W] < key) at++;
        if (run[at * W] == key) return run[at * W + 1];
      }
      return 0;
    }
  }

  static long key(SplittableRandom random, int table, double count, double skew) {
    double power = 1 - skew;
    long rank = (long) Math.pow((Math.pow(count, power) - 1) * random.nextDouble() + 1, 1 / power);
    long mixed = (rank * 8 + table) * 0x9E3779B97F4A7C15L;
    return ((mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L) >>> 1;
  }

  static int shardOf(long key) {
    return (int) (key >>> 8) & SHARDS - 1;
  }

  static long[] sort(long[] delta) {
    int n = delta.length / W;
    int[] starts = new int[4097];
    for (int i = 0; i < n; i++) starts[(int) (delta[i * W] >>> 51) + 1]++;
    for (int i = 0; i < 4096; i++) starts[i + 1] += starts[i];
    long[] out = new long[delta.length];
    int[] order = new int[n];
    for (int i = 0; i < n; i++) order[starts[(int) (delta[i * W] >>> 51)]++] = i * W;
    for (int i = 1; i < n; i++) {
      int row = order[i], j = i;
      for (; j > 0 && delta[order[j - 1]] > delta[row]; j--) order[j] = order[j - 1];
      order[j] = row;
    }
    for (int i = 0; i < n; i++) for (int w = 0; w < W; w++) out[i * W + w] = delta[order[i] + w];
    return out;
  }

  /** Runs a quarter of Marrowgate: a quarter of its shards, keys and events, in 250 ms epochs. */
  public static void main(String[] args) {
    var random = new SplittableRandom(1);
    Index[] leaders = new Index[SHARDS], replicas = new Index[SHARDS];
    Segments[] segments = new Segments[SHARDS];
    Arrays.setAll(leaders, s -> new Index());
    Arrays.setAll(replicas, s -> new Index());
    Arrays.setAll(segments, s -> new Segments());
    long[] nanos = new long[5];
    long rows = 0, bytesA = 0, bytesB = 0;
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      if (epoch == EPOCHS / 2) {
        Arrays.fill(nanos, 0);
        rows = bytesA = bytesB = 0;
      }
      long[] keys = new long[EVENTS * 3];
      int n = 0;
      for (int e = 0; e < EVENTS; e++) {
        keys[n++] = key(random, 0, 5e6, 0.99);
        if (e % 10 < 7) keys[n++] = key(random, 1, 5e6, 0.6);
        if (e % 10 < 3) for (int t = 2; t < 4; t++) keys[n++] = key(random, t, 125e3, 0.6);
      }
      long[] distinct = Arrays.stream(keys, 0, n).parallel().sorted().distinct().toArray();
      for (int i = distinct.length - 1; i > 0; i--) {
        int j = random.nextInt(i + 1);
        long swapped = distinct[i];
        distinct[i] = distinct[j];
        distinct[j] = swapped;
      }
      int[] counts = new int[SHARDS];
      for (long key : distinct) counts[shardOf(key)] += W;
      long[][] deltas = new long[SHARDS][];
      Arrays.setAll(deltas, s -> new long[counts[s]]);
      for (long key : distinct) deltas[shardOf(key)][counts[shardOf(key)] -= W] = key;
      rows += distinct.length;
      for (int s = 0; s < SHARDS; s++) {
        long t0 = System.nanoTime();
        leaders[s].apply(deltas[s], true);
        long t1 = System.nanoTime();
        replicas[s].apply(deltas[s], true);
        long t2 = System.nanoTime();
        bytesA += replicas[s].persist(deltas[s]);
        long t3 = System.nanoTime();
        long[] sorted = sort(deltas[s]);
        long t4 = System.nanoTime();
        bytesB += segments[s].add(sorted);
        long[] at = {t0, t1, t2, t3, t4, System.nanoTime()};
        for (int i = 0; i < 5; i++) nanos[i] += at[i + 1] - at[i];
      }
    }
    String[] names = {"leader index", "A replica index", "A checkpoints", "B sort", "B merges"};
    for (int i = 0; i < 5; i++) System.out.printf("%s: %.1f ns/row%n", names[i], 1.0 * nanos[i] / rows);
    System.out.printf("bytes/row: A %.1f, B %.1f; %d live rows, %.2f rows/event, %d runs%n",
        1.0 * bytesA / rows, 1.0 * bytesB / rows, Arrays.stream(leaders).mapToLong(l -> l.size).sum(),
        2.0 * rows / EPOCHS / EVENTS, segments[0].runs.size());
    long[] asked = new long[1_000_000];
    Arrays.setAll(asked, i -> key(random, 0, 5e6, 0.99));
    long t0 = System.nanoTime();
    for (long key : asked) sink += replicas[shardOf(key)].find(key, false);
    long t1 = System.nanoTime();
    for (long key : asked) sink += segments[shardOf(key)].get(key);
    long t2 = System.nanoTime();
    for (Segments shard : segments) {
      Index loaded = new Index();
      for (long[] run : shard.runs) loaded.apply(run, false);
    }
    System.out.printf("point read: A %d ns, B %d ns; B takeover of %d shards: %d ms%n",
        (t1 - t0) / asked.length, (t2 - t1) / asked.length, SHARDS, (System.nanoTime() - t2) / 1_000_000);
  }
}
