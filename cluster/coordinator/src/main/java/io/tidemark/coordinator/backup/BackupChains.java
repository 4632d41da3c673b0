package io.tidemark.coordinator.backup;

import io.tidemark.protocol.BackupManifest.Chain;
import io.tidemark.protocol.BackupPiece;
import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.types.Stamp;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** How far a backup has each shard, and which shards need a new base. */
final class BackupChains {
  /** This bounds what a restore replays. The bases then add half to what the deltas take. */
  private static final int DELTA_BYTES_PER_BASE_BYTE = 2;

  /** What taking any base costs, and what restoring any piece does, as so many bytes of them. */
  private static final int BASE_COST_BYTES = 512 << 10;

  private static final int PIECE_COST_BYTES = 4 << 10;

  /** A restore reads every manifest since the oldest base. */
  private static final int MOST_MANIFESTS = 4096;

  private final List<Chain> chains;
  private final BitSet broken = new BitSet();

  /** Bases that no round has taken yet. They may end after the present round's epoch. */
  private final SortedMap<Integer, NewBase> newBases = new TreeMap<>();

  private final List<BackupPiece> unlisted = new ArrayList<>();

  private record NewBase(BackupPiece piece, long since) {}

  BackupChains(List<Chain> chains) {
    this.chains = new ArrayList<>(chains);
    shards().filter(shard -> chains.get(shard).equals(Chain.NONE)).forEach(broken::set);
  }

  List<Chain> chains() {
    return List.copyOf(chains);
  }

  List<ToWorker.ShardHead> heads() {
    return shards().mapToObj(shard -> new ToWorker.ShardHead(shard, head(shard))).toList();
  }

  /** Takes the answer to an order that was given while a manifest was next. */
  void add(ToCoordinator.BackedUp answer, long number) {
    answer.outrun().forEach(broken::set);
    for (BackupPiece piece : answer.pieces()) {
      if (piece.isBase()) {
        newBases.put(piece.shard(), new NewBase(piece, number));
      } else {
        Chain old = chains.get(piece.shard());
        chains.set(
            piece.shard(),
            new Chain(
                old.baseEpoch(),
                piece.end(),
                old.since(),
                old.baseBytes(),
                old.deltaBytes() + piece.bytes()));
        unlisted.add(piece);
      }
    }
  }

  /**
   * Begins a round: starts chains afresh from the new bases, and returns the shards that lack
   * deltas.
   */
  List<ToWorker.ShardHead> advanceTo(long epoch) {
    for (NewBase base : List.copyOf(newBases.values())) {
      int shard = base.piece.shard();
      Stamp end = base.piece.end();
      if (end.epoch() <= epoch) {
        chains.set(
            shard,
            new Chain(
                end.epoch(),
                head(shard).epoch() > end.epoch() ? head(shard) : end,
                base.since,
                base.piece.bytes(),
                0));
        unlisted.add(base.piece);
        broken.clear(shard);
        newBases.remove(shard);
      }
    }
    return heads().stream()
        .filter(each -> !broken.get(each.shard()) && each.head().epoch() < epoch)
        .toList();
  }

  /**
   * Returns the shards that should get a base, those first that cannot do without. None is taken
   * before its chain's head, or it would need deltas from manifests before its own.
   */
  List<ToWorker.ShardHead> needingBases(long epoch, long number) {
    IntPredicate isDue = holdsOthersBack().or(shard -> isLong(chains.get(shard), number));
    return IntStream.concat(
            broken.stream(), shards().filter(shard -> !broken.get(shard) && isDue.test(shard)))
        .filter(shard -> !newBases.containsKey(shard) && head(shard).epoch() <= epoch)
        .mapToObj(shard -> new ToWorker.ShardHead(shard, Stamp.ORIGIN))
        .toList();
  }

  /**
   * Nothing is collected from the oldest base on. So the shards that together are smaller than the
   * largest follow once all others have later bases.
   */
  private IntPredicate holdsOthersBack() {
    long largest = chains.stream().mapToLong(Chain::baseBytes).max().orElseThrow();
    Predicate<Chain> isSmall =
        chain -> (chain.baseBytes() + chain.deltaBytes()) * chains.size() < largest;
    long since =
        chains.stream().filter(isSmall.negate()).mapToLong(Chain::since).min().orElseThrow();
    return shard -> chains.get(shard).since() < since;
  }

  private static boolean isLong(Chain chain, long number) {
    long manifests = number - chain.since();
    return manifests > MOST_MANIFESTS
        || chain.deltaBytes() + manifests * PIECE_COST_BYTES
            > DELTA_BYTES_PER_BASE_BYTE * (chain.baseBytes() + BASE_COST_BYTES);
  }

  boolean reach(long epoch) {
    return chains.stream()
        .allMatch(chain -> chain.baseEpoch() <= epoch && epoch <= chain.head().epoch());
  }

  long firstNeeded() {
    return chains.stream().mapToLong(Chain::since).min().orElseThrow();
  }

  /** Returns the pieces that no manifest lists yet, for the next one. */
  List<BackupPiece> takeUnlisted() {
    List<BackupPiece> taken = List.copyOf(unlisted);
    unlisted.clear();
    return taken;
  }

  private Stamp head(int shard) {
    return chains.get(shard).head();
  }

  private IntStream shards() {
    return IntStream.range(0, chains.size());
  }
}
