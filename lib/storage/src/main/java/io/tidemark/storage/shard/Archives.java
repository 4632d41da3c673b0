package io.tidemark.storage.shard;

import io.tidemark.storage.segment.Segment;
import io.tidemark.storage.segment.SegmentStack;
import io.tidemark.types.Stamp;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives pins that last a file of their own. From then on they take no memory, changes save nothing
 * for them, and checkpoints do not write their versions again and again.
 */
public final class Archives {
  /** An archive is a whole replica, so it pays only once a good part of the rows has changed. */
  private static final int LIVE_BYTES_PER_PINNED_BYTE = 3;

  private final ShardState state;
  private final Tables tables;

  Archives(ShardState state) {
    this.state = state;
    this.tables = state.tables;
  }

  /**
   * Lets go of the archives whose pins are all released. Returns the new stack, which the caller
   * holds, or null if nothing changed. No checkpoint may run meanwhile.
   */
  public @Nullable SegmentStack dropReleased() {
    synchronized (tables) {
      List<Segment> all = tables.stack.archives();
      List<Segment> kept = all.stream().filter(each -> pinsOf(each).findAny().isPresent()).toList();
      if (kept.size() == all.size()) {
        return null;
      }
      keep(kept);
      return tables.stack.retain();
    }
  }

  /**
   * Returns the pins that the next checkpoint should archive. Those of queries come and go, so only
   * pins count that the last checkpoint saw too. The caller holds the monitor.
   */
  List<EpochState> due() {
    Size size = state.size();
    if (tables.isSpilled()
        || tables.stack.segments().isEmpty()
        || size.pinnedBytes() * LIVE_BYTES_PER_PINNED_BYTE <= size.liveBytes()) {
      return List.of();
    }
    List<Stamp> seen = tables.stack.newest().stamps();
    return state.chain.unarchivedPins().stream().filter(pin -> seen.contains(pin.stamp)).toList();
  }

  /** Puts a new archive in service. The caller holds the monitor. */
  void add(Segment archive) {
    keep(Stream.concat(Stream.of(archive), tables.stack.archives().stream()).toList());
    attach(archive);
    state.collector.dropUnseenHistories();
  }

  /** Sends the readers of an archive's pins to it. The stack must hold it. */
  void attach(Segment archive) {
    SegmentStack alone = new SegmentStack(List.of(archive));
    tables.excludingReaders(() -> pinsOf(archive).forEach(pin -> pin.archive = alone));
  }

  private Stream<EpochState> pinsOf(Segment archive) {
    List<Stamp> stamps = archive.directory.stamps();
    return stamps.stream().map(state.chain::find).filter(Objects::nonNull);
  }

  private void keep(List<Segment> archives) {
    tables.replaceStack(tables.stack.withArchives(archives));
  }
}
