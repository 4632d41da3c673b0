package io.tidemark.protocol;

import io.tidemark.plan.progress.ArchiveStanding;
import io.tidemark.types.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The present state of the cluster, as the leading coordinator sees it. */
public record ClusterReport(
    List<NodeReport> nodes,
    List<SourceReport> sources,
    List<Decision> decisions,
    List<Held> pins,
    List<BuildReport> builds,
    List<SinkReport> sinks,
    List<BackupReport> backups,
    List<ArchiveReport> archives) {
  /**
   * One continuous backup.
   *
   * @param ageMillis that of its newest point, or without one how long this leader has waited for
   *     it
   */
  public record BackupReport(
      String name,
      String state,
      BackupManifest.@Nullable Point oldest,
      BackupManifest.@Nullable Point newest,
      long ageMillis,
      @Nullable String error) {}

  /**
   * One source's archive.
   *
   * @param ageMicros for how long a committed event has waited for it, at least
   */
  public record ArchiveReport(
      String source,
      String state,
      @Nullable String error,
      long ageMicros,
      List<ArchiveStanding.Extent> extents) {}

  /** One sink. */
  public record SinkReport(
      String name,
      String state,
      long sentEpoch,
      long backlogBytes,
      @Nullable String error,
      @Nullable Long ageMicros) {}

  /** What one of the leader's controllers has decided, for one worker or for all. */
  public record Decision(String name, @Nullable NodeId node, long value) {}

  /** An epoch below the floor, and who keeps it readable. */
  public record Held(long epoch, String holder) {}

  /** One node. Its release is unknown while it is down. */
  public record NodeReport(
      NodeId node,
      List<Role> roles,
      String state,
      boolean leader,
      int shardsLed,
      int replicasInSync,
      @Nullable String detail,
      @Nullable NodeRelease release) {}

  /** One source. Its lag is unknown while it cannot be reached. */
  public record SourceReport(
      String name, String state, @Nullable Long lagEvents, @Nullable String error) {}

  /**
   * One view or index that is building. What is left is unknown until it has started, and its time
   * also while it gains no ground.
   *
   * @param partOf the view that the statement named
   * @param progress from 0 to 1
   * @param waitsFor a source of it that gives nothing now, and why
   */
  public record BuildReport(
      String name,
      String partOf,
      double progress,
      @Nullable Long eventsLeft,
      @Nullable Long shardsLeft,
      @Nullable Long microsLeft,
      @Nullable String waitsFor) {}
}
