package io.tidemark.worker.sources;

import io.tidemark.plan.progress.ReaderReport;
import io.tidemark.protocol.EpochPlan;
import io.tidemark.types.RelationId;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cursors with which one worker reads a source's history for new views. Views of one build that
 * stand at the same offsets, and judge events alike, share a cursor. The lock of its {@link
 * SourceReading} guards it.
 */
final class Replays implements AutoCloseable {
  private final Supplier<SourcePosition> newCursor;
  private List<Group> behind = List.of();

  /** The groups that the live cursor feeds. A lane may still be polling their own. */
  private final List<Group> joined = new ArrayList<>();

  /** What the cursors that have joined had met. */
  private ReaderReport earlierFindings = ReaderReport.NONE;

  /** The views that share a cursor in one epoch. */
  static final class Group {
    final SourcePosition cursor;
    final SequencedSet<RelationId> views = new LinkedHashSet<>();
    private final boolean outpacesLive;

    /** What was found in the events that its views were given, by either cursor. */
    ReaderReport news = ReaderReport.NONE;

    /** How many more events it may read. */
    long allowance;

    private Group(SourcePosition cursor, long allowance, boolean outpacesLive) {
      this.cursor = cursor;
      this.allowance = allowance;
      this.outpacesLive = outpacesLive && allowance > 0;
    }
  }

  /** What the views of a group have in common. */
  private record Course(LongBuffer starts, LongBuffer wholeBefore, int budget, Object kind) {}

  /**
   * Where the last epoch has left a view, and the cursor that took it there, unless it had joined.
   */
  private record Reached(Map<Integer, Long> offsets, @Nullable SourcePosition cursor) {
    static final Reached NOTHING = new Reached(Map.of(), null);
  }

  Replays(Supplier<SourcePosition> newCursor) {
    this.newCursor = newCursor;
  }

  /**
   * Groups the views for an epoch.
   *
   * @param fed the live offsets of those partitions that this worker has read before too
   * @param kindOf gives equal values to views that may share a cursor
   * @param prepare sets a cursor up for a replay, from the given starts
   */
  void open(
      List<EpochPlan.Replay> planned,
      int[] partitions,
      int lanes,
      Map<Integer, Long> fed,
      Function<RelationId, Object> kindOf,
      Preparation prepare) {
    Map<RelationId, Reached> reached = new HashMap<>();
    Set<SourcePosition> unused = new LinkedHashSet<>();
    for (Group group : groups()) {
      Reached at =
          joined.contains(group)
              ? new Reached(fed, null)
              : new Reached(group.cursor.positions(), group.cursor);
      group.views.forEach(view -> reached.put(view, at));
      unused.add(group.cursor);
    }
    Map<Course, Group> groups = new LinkedHashMap<>();
    for (EpochPlan.Replay replay : planned) {
      Reached at = reached.getOrDefault(replay.view(), Reached.NOTHING);
      long[] starts = new long[replay.starts().length];
      for (int p : partitions) {
        starts[p] = Math.max(replay.starts()[p], at.offsets.getOrDefault(p, 0L));
      }
      Course course =
          new Course(
              LongBuffer.wrap(starts),
              LongBuffer.wrap(replay.wholeBefore()),
              replay.budget(),
              kindOf.apply(replay.view()));
      Group group = groups.get(course);
      if (group == null) {
        SourcePosition cursor =
            at.cursor != null && unused.remove(at.cursor) ? at.cursor : newCursor.get();
        prepare.apply(cursor, replay, starts);
        group = new Group(cursor, (long) lanes * replay.budget(), replay.outpacesLive());
        groups.put(course, group);
      }
      group.views.add(replay.view());
    }
    unused.forEach(SourcePosition::close);
    joined.clear();
    behind = List.copyOf(groups.values());
  }

  /** See {@link #open}. */
  interface Preparation {
    void apply(SourcePosition cursor, EpochPlan.Replay replay, long[] starts);
  }

  /** Returns the groups that have yet to reach the live cursor. The list does not change. */
  List<Group> behind() {
    return behind;
  }

  List<Group> joined() {
    return joined;
  }

  /** Lets the groups that outpace the live cursor read so many more events. */
  void allow(long events) {
    behind.forEach(group -> group.allowance += group.outpacesLive ? events : 0);
  }

  /** Notes that the live cursor feeds a group from now on. */
  void join(Group group) {
    behind = behind.stream().filter(other -> !other.equals(group)).toList();
    joined.add(group);
    noteFindingsOf(group);
  }

  /** A lane may still be decoding a group's last events when another lane has it join. */
  void noteFindingsOf(Group group) {
    earlierFindings = earlierFindings.plus(group.cursor.findings());
  }

  ReaderReport earlierFindings() {
    return earlierFindings;
  }

  /** Closes all cursors, and forgets where the views stood. */
  @Override
  public void close() {
    groups().forEach(group -> group.cursor.close());
    behind = List.of();
    joined.clear();
  }

  private List<Group> groups() {
    return Stream.concat(behind.stream(), joined.stream()).toList();
  }
}
