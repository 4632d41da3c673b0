package io.tidemark.query.read;

import io.tidemark.query.Allowance;
import io.tidemark.query.ShardAccess;
import io.tidemark.storage.KeyRange;
import io.tidemark.storage.TableId;
import io.tidemark.types.BytesVector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The keys of one run of a {@link JointLookup} that other nodes have been asked for. */
public final class RemoteKeys {
  private static final byte[] TOO_LONG = {};

  private final List<CompletableFuture<byte[]>> answers = new ArrayList<>(1);

  /** Has a bit for each of the run's keys that was asked for. */
  private long places;

  RemoteKeys() {}

  /** Completes once all have been answered, and fails if a read has. */
  public CompletableFuture<?> answered() {
    return answers.size() == 1
        ? answers.getFirst()
        : CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new));
  }

  public void cancel() {
    for (CompletableFuture<byte[]> answer : answers) {
      answer.cancel(false);
    }
  }

  /** Asks for one key. Places must rise. */
  void ask(int place, ShardAccess shards, int shard, TableId table, BytesVector key) {
    places |= 1L << place;
    CompletableFuture<byte[]> sent =
        shards.read(shard, new KeyRead(table, true, key, KeyRange.ALL, 0, null).encode(), false);
    // Only a run alone can pay for a long answer.
    CompletableFuture<byte[]> kept =
        sent.thenApply(answer -> answer.length <= Allowance.FREE_BYTES ? answer : TOO_LONG);
    var _ = kept.whenComplete((_, _) -> sent.cancel(false));
    answers.add(kept);
  }

  boolean has(int place) {
    return ((places >> place) & 1) != 0;
  }

  /** Appends a key that was asked for and its value, and returns whether there is an answer. */
  boolean addTo(int place, BytesVector keys, BytesVector values) {
    CompletableFuture<byte[]> answer = answers.get(Long.bitCount(places & ((1L << place) - 1)));
    if (answer.state() != Future.State.SUCCESS || answer.resultNow().length == 0) {
      return false;
    }
    var _ = KeyRead.readAnswer(answer.resultNow(), keys, values);
    return true;
  }
}
