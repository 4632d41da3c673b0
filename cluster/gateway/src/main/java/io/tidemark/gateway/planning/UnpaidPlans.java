package io.tidemark.gateway.planning;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Bounds the plans that the templates of one event loop hold and no session pays for. A template
 * has one for each time zone and for two catalogs, and a plan may be far larger than its text. The
 * oldest are dropped, and made again if they are needed.
 */
final class UnpaidPlans {
  /** It keeps nothing alive, since a long text must not outlive its statement. */
  private record Entry(
      WeakReference<Template> template, WeakReference<CompletableFuture<Plan>> plan, long bytes) {}

  private final long maxBytes;
  private final Queue<Entry> finished = new ConcurrentLinkedQueue<>();
  private final Deque<Entry> byAge = new ArrayDeque<>();
  private long usedBytes;

  UnpaidPlans(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Makes room for a plan, which counts once it has been made. */
  void add(Template template, CompletableFuture<Plan> plan) {
    for (Entry entry = finished.poll(); entry != null; entry = finished.poll()) {
      byAge.add(entry);
      usedBytes += entry.bytes;
    }
    while (usedBytes > maxBytes) {
      dropOldest();
    }
    var _ =
        plan.whenComplete((made, failure) ->
            finished.add(
                new Entry(
                    new WeakReference<>(template),
                    new WeakReference<>(plan),
                    made == null ? bytesOf(failure) : made.bytes())));
  }

  /** An error may quote a long value. */
  private static long bytesOf(Throwable failure) {
    return Plan.LEAST_BYTES
        + (long) Character.BYTES * String.valueOf(failure.getMessage()).length();
  }

  private void dropOldest() {
    Entry oldest = byAge.remove();
    usedBytes -= oldest.bytes;
    Template template = oldest.template.get();
    CompletableFuture<Plan> plan = oldest.plan.get();
    if (template != null && plan != null) {
      template.drop(plan);
    }
  }
}
