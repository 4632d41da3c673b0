package io.tidemark.worker.status;

import io.tidemark.protocol.ToCoordinator;
import io.tidemark.protocol.ToWorker;
import io.tidemark.protocol.ToWorker.Progress;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Packed;
import io.tidemark.types.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The reports that a relay has gathered. They go on as soon as the last worker of the group has
 * taken a step that a commit waits for, soon after any other has, and otherwise after a while. It
 * belongs to the control loop.
 */
final class GroupReports {
  private static final Duration GATHER_NEWS = Duration.ofMillis(20);
  private static final Duration GATHER_OTHERS = Duration.ofMillis(100);

  private final Clock clock;
  private final Loop control;
  private final Consumer<ToCoordinator> coordinators;
  private final Map<Subject, ToCoordinator.Signed> gathered = new LinkedHashMap<>();

  /** The group is whoever has lately reported here. */
  private final Map<NodeId, Heard> group = new HashMap<>();

  private Progress slowest = Progress.NONE;
  private boolean hasNews;
  private long batch;

  /** A later report on the same subject replaces an earlier one. */
  private record Subject(NodeId worker, Class<?> kind) {}

  private record Heard(Progress progress, long nanos) {}

  GroupReports(Clock clock, Loop control, Consumer<ToCoordinator> coordinators) {
    this.clock = clock;
    this.control = control;
    this.coordinators = coordinators;
  }

  void add(NodeId worker, ToWorker.Report report) {
    Heard last = group.get(worker);
    boolean isNews = report.news() || (last != null && report.progress().passes(last.progress));
    boolean isFirst = isNews ? !hasNews : gathered.isEmpty();
    hasNews |= isNews;
    gathered.put(
        new Subject(worker, report.status().getClass()),
        new ToCoordinator.Signed(worker, report.status()));
    long current = batch;
    if (advancesGroup(worker, report.progress())) {
      passOn(current);
    } else if (isFirst) {
      control.schedule(isNews ? GATHER_NEWS : GATHER_OTHERS, () -> passOn(current));
    }
  }

  private boolean advancesGroup(NodeId worker, Progress progress) {
    long now = clock.nanos();
    group.put(worker, new Heard(progress, now));
    group.values().removeIf(heard -> now - heard.nanos > CoordinatorLink.LEASE_NANOS);
    Progress before = slowest;
    slowest = progress;
    group.values().forEach(heard -> slowest = slowest.least(heard.progress));
    return slowest.passes(before);
  }

  private void passOn(long due) {
    if (due == batch) {
      batch++;
      hasNews = false;
      coordinators.accept(
          new ToCoordinator.Gathered(
              Packed.of(gathered.values().toArray(ToCoordinator.Signed[]::new))));
      gathered.clear();
    }
  }
}
