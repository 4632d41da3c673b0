package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tidemark.runtime.CpuBudget;
import io.tidemark.runtime.system.SystemClock;
import io.tidemark.storage.node.StoreLimits;
import io.tidemark.types.BytesVector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reading what has changed between two epochs of a replica that does not fit in memory. */
class ChangesTest extends StoreStory {
  private static final List<String> KEYS = Rows.keys(40_000);

  ChangesTest() {
    super(new StoreLimits(4 << 20, 16 << 10, 0));
    for (List<String> some : Lists.partition(KEYS, 1000)) {
      Rows.putAll(shard(), STOCK, some, _ -> "x".repeat(100));
      commit();
      simulation.runFor(Duration.ofMillis(250));
    }
    settle();
  }

  @Test
  void theUndoLogReachesBackToAnEpochThatIsHeldForAWhile() {
    long held = commit().epoch();
    for (int i = 0; i < 30; i++) {
      Rows.put(shard(), STOCK, KEYS.getFirst(), "sold " + i);
      commit(held);
    }

    // No block is read to find the rows that have not changed.
    assertThat(strides(held)).containsExactly(1);
  }

  @Test
  void aComparisonOfAllRowsGoesInShortSteps() {
    long held = commit().epoch();
    Rows.put(shard(), STOCK, KEYS.getFirst(), "sold");
    commit(held);
    commit(held);
    settle();

    assertThat(strides(held)).hasSizeGreaterThan(100).allMatch(rows -> rows <= 256);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStepDoesNotPassOverAllRowsThatTheEarlierEpochLacks(boolean isOrdered) {
    TableId loaded = new TableId(STOCK.relation(), 1, isOrdered);
    long held = commit().epoch();
    for (List<String> some : Lists.partition(Rows.keys(100_000), 1000)) {
      Rows.putAll(shard(), loaded, some, _ -> "x");
      commit(held);
      simulation.runFor(Duration.ofMillis(250));
    }
    settle();

    ShardReader changes = shard().snapshot(shard().head()).changedSince(held, false);
    BytesVector keys = new BytesVector();
    int found = 0;
    byte[] after = null;
    CpuBudget budget = new CpuBudget(new SystemClock(), Duration.ofSeconds(30));
    do {
      assertThat(budget.isReached()).as("it has used up its CPU time").isFalse();
      after = changes.stride(loaded, KeyRange.ALL, after, 1, keys, new BytesVector()).lastKey();
      found += keys.size;
    } while (after != null);
    assertThat(found).isEqualTo(100_000);
  }

  /** Returns how many rows each step has looked at, to find the one that has changed. */
  private List<Integer> strides(long since) {
    ShardReader changes = shard().snapshot(shard().head()).changedSince(since, false);
    BytesVector keys = new BytesVector();
    List<Integer> visited = new ArrayList<>();
    List<String> found = new ArrayList<>();
    byte[] after = null;
    do {
      ShardReader.Stride stride =
          changes.stride(STOCK, KeyRange.ALL, after, 256, keys, new BytesVector());
      IntStream.range(0, keys.size).forEach(row -> found.add(keys.text(row)));
      visited.add(stride.visitedRows());
      after = stride.lastKey();
    } while (after != null);
    assertThat(found).containsExactly(KEYS.getFirst());
    return visited;
  }
}
