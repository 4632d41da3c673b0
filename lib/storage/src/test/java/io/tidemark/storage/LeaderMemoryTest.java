package io.tidemark.storage;

import static io.tidemark.storage.Rows.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.memory.LeaderMemory;
import io.tidemark.types.Stamp;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a leader keeps beside a table counts against the budget, and goes when it is of no use. */
class LeaderMemoryTest extends StoreStory {
  private static final long BYTES = 4 << 20;

  private LeaderMemory memory;

  @BeforeEach
  void fill() {
    Rows.put(shard(), STOCK, "lamp", "1");
    commit();
    try (LeaderMemory opened = shard().writer().openLeaderMemory(STOCK)) {
      opened.allocate(BYTES);
      opened.content = "index";
      memory = opened;
    }
  }

  @Test
  void itCountsForItsRelationAndOutlastsARollback() {
    Rows.put(shard(), STOCK, "lamp", "2");
    shard().rollBackTo(seal().stamp().epoch() - 1);

    try (LeaderMemory again = shard().writer().openLeaderMemory(STOCK)) {
      assertThat(again.content).isEqualTo("index");
      assertThat(again.roomBytes()).isEqualTo(again.limitBytes() - BYTES);
    }
    assertThat(node.store.holdings())
        .anyMatch(held -> STOCK.relation().equals(held.relation()) && held.memoryBytes() > BYTES);
  }

  @Test
  void itGoesWhenTheReplicaFollowsAnother() {
    Shard leader = new TestNode(simulation, "b", ROOMY).store.create(0);
    TestNode.transfer(shard(), leader, shard().head());
    Rows.put(leader, STOCK, "lamp", "2");
    shard().apply(leader.seal(new Stamp(1, 2)));

    assertIsEmpty();
  }

  @Test
  void whatAFollowerHasWorkedOutAheadLastsUntilItIsWithdrawnOrUsed() {
    Shard leader = new TestNode(simulation, "b", ROOMY).store.create(0);
    TestNode.transfer(shard(), leader, shard().head());
    follow(leader, 2);
    memory = offer();
    follow(leader, 3);
    assertThat(memory.content).isEqualTo("ahead");
    memory.withdraw();
    assertIsEmpty();

    memory = offer();
    try (LeaderMemory opened = shard().writer().openLeaderMemory(STOCK)) {
      assertThat(opened).isSameAs(memory);
    }
    memory.withdraw();
    assertThat(offer().content).as("a leader keeps its own").isNull();
    assertThat(memory.content).isEqualTo("ahead");
    follow(leader, 4);
    assertIsEmpty();
  }

  private void follow(Shard leader, long epoch) {
    Rows.put(leader, STOCK, "lamp", "" + epoch);
    shard().apply(leader.seal(new Stamp(1, epoch)));
  }

  private LeaderMemory offer() {
    LeaderMemory ahead = shard().newLeaderMemory();
    ahead.allocate(BYTES);
    ahead.content = "ahead";
    shard().offerLeaderMemory(STOCK, ahead);
    return ahead;
  }

  @Test
  void itGoesWithItsTable() {
    Stamp stamp = commit();
    node.store.retain(new Retention(stamp, stamp.epoch(), new long[0], STOCK::equals));
    settle();

    assertIsEmpty();
  }

  @Test
  void itIsNotFreedUnderALaneThatHasItOpen() {
    try (LeaderMemory opened = shard().writer().openLeaderMemory(STOCK)) {
      opened.discard();
      assertThat(opened.heldBytes()).isEqualTo(BYTES);
    }
    assertIsEmpty();
  }

  private void assertIsEmpty() {
    assertThat(memory.content).isNull();
    assertThat(memory.roomBytes()).isEqualTo(memory.limitBytes());
  }
}
