package io.tidemark.gateway.planning;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;

/**
 * Bounds the plans that the templates of one event loop hold and no session pays for. A template
 * has one for each time zone and for two catalogs, and a plan may be far larger than its text. The
 * oldest are dropped, and made again if they are needed.
 */
final class UnpaidPlans {
  /** A plan keeps its catalog's roles and privileges alive, which may be megabytes. */
  private static final int MAX_CATALOGS = 4;

  /** It keeps nothing alive, since a long text must not outlive its statement. */
  private record Entry(
      WeakReference<Template> template,
      WeakReference<CompletableFuture<Plan>> plan,
      long catalogVersion,
      long bytes) {}

  private final long maxBytes;
  private final Queue<Entry> finished = new ConcurrentLinkedQueue<>();
  private final Deque<Entry> byAge = new ArrayDeque<>();
  private final SequencedSet<Long> catalogs = new LinkedHashSet<>();
  private long usedBytes;

  UnpaidPlans(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Makes room for a plan, which counts once it has been made. */
  void add(Template template, CompletableFuture<Plan> plan, long catalogVersion) {
    for (Entry entry = finished.poll(); entry != null; entry = finished.poll()) {
      byAge.add(entry);
      usedBytes += entry.bytes;
    }
    catalogs.addLast(catalogVersion);
    if (catalogs.size() > MAX_CATALOGS) {
      dropStalestCatalog();
    }
    while (usedBytes > maxBytes) {
      drop(byAge.remove());
    }
    var _ =
        plan.whenComplete((made, failure) ->
            finished.add(
                new Entry(
                    new WeakReference<>(template),
                    new WeakReference<>(plan),
                    catalogVersion,
                    made == null ? bytesOf(failure) : made.bytes())));
  }

  /** An error may quote a long value. */
  private static long bytesOf(Throwable failure) {
    return Plan.LEAST_BYTES
        + (long) Character.BYTES * String.valueOf(failure.getMessage()).length();
  }

  /** The newest stays, while a long script goes through provisional ones. */
  private void dropStalestCatalog() {
    long newest = Collections.max(catalogs);
    catalogs.remove(catalogs.stream().filter(each -> each != newest).findFirst().orElseThrow());
    Predicate<Entry> isStale = entry -> !catalogs.contains(entry.catalogVersion);
    byAge.stream().filter(isStale).forEach(this::drop);
    byAge.removeIf(isStale);
  }

  private void drop(Entry entry) {
    usedBytes -= entry.bytes;
    Template template = entry.template.get();
    CompletableFuture<Plan> plan = entry.plan.get();
    if (template != null && plan != null) {
      template.drop(plan);
    }
  }
}
