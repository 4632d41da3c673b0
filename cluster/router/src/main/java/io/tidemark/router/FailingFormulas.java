package io.tidemark.router;

import com.google.common.base.Suppliers;
import io.tidemark.dataflow.compiler.StoredLayouts;
import io.tidemark.dataflow.layout.StoredLayout;
import io.tidemark.plan.Rel;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.SkippedRows;
import io.tidemark.query.planning.RelationsRead;
import io.tidemark.query.read.FormulaScan;
import io.tidemark.runtime.Clock;
import io.tidemark.runtime.Loop;
import io.tidemark.runtime.Platform;
import io.tidemark.types.RelationId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells how many groups of each view fail in a formula that only reads compute. It looks only when
 * it is asked, so events cost no more. The smallest views are counted at the asker's epoch. Since a
 * console asks each second, the others are counted in the background, for a small share of the
 * time. Its state belongs to a loop of its own.
 */
final class FailingFormulas {
  private static final Logger LOG = LoggerFactory.getLogger(FailingFormulas.class);
  private static final long GROUPS_PER_ASKER = 50_000;
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final int REST_FACTOR = 100;
  private static final long LONGEST_REST_NANOS = Duration.ofMinutes(10).toNanos();

  private final Clock clock;
  private final Loop timers;
  private final Supplier<Loop> loop;
  private final Supplier<Snapshot> newest;
  private final Map<RelationId, Subject> subjects = new HashMap<>();

  /** The last whole counts. Safe from any thread. */
  private final Map<RelationId, Long> known = new ConcurrentHashMap<>();

  private boolean isSweeping;
  private long restEndNanos;

  /** One version of a view. */
  private static final class Subject {
    final Relation.View view;
    final StoredLayout layout;
    final Catalog catalog;
    long cost;
    boolean wasSwept;

    Subject(Relation.View view, Catalog whole) {
      this.view = view;
      layout = StoredLayouts.of(whole, view.id());
      catalog = RelationsRead.catalogToScan(new Rel.Scan(view.id(), view.types()), whole);
    }
  }

  FailingFormulas(Platform platform, Loop timers, Supplier<Snapshot> newest) {
    clock = platform.clock();
    this.timers = timers;
    this.newest = newest;
    loop = Suppliers.memoize(() -> platform.newLoop("failing-formulas"));
    restEndNanos = clock.nanos();
  }

  /** Never fails, and leaves out the views that have yet to be counted. Safe from any thread. */
  CompletableFuture<Map<RelationId, Long>> count(Snapshot snapshot) {
    Asker asker = new Asker(snapshot);
    timers.execute(() -> timers.schedule(PATIENCE, asker::answer));
    later(asker::start);
    return asker.result;
  }

  /** A view that cannot be counted is no reason to stop the node. */
  private void later(Runnable task) {
    var _ =
        CompletableFuture.runAsync(task, loop.get())
            .exceptionally(failure -> {
              LOG.warn("Failing formulas could not be counted", failure);
              return null;
            });
  }

  private final class Asker {
    final CompletableFuture<Map<RelationId, Long>> result = new CompletableFuture<>();
    private final Snapshot snapshot;
    private final Map<RelationId, Long> exact = new ConcurrentHashMap<>();
    private final Queue<Subject> waiting = new ArrayDeque<>();
    private final List<Subject> large = new ArrayList<>();
    private long spent;

    Asker(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    void start() {
      subjectsOf(snapshot.catalog()).stream()
          .sorted(Comparator.comparingLong(subject -> subject.cost))
          .forEach(waiting::add);
      next();
    }

    void answer() {
      if (!result.isDone()) {
        Map<RelationId, Long> counts = new HashMap<>(known);
        counts.putAll(exact);
        result.complete(counts);
      }
    }

    private void next() {
      while (!waiting.isEmpty()) {
        Subject subject = waiting.remove();
        if (result.isDone() || subject.cost > GROUPS_PER_ASKER - spent) {
          large.add(subject);
        } else {
          take(subject, new FormulaScan(subject.layout, subject.catalog, snapshot), false);
          return;
        }
      }
      answer();
      sweepIfDue(large);
    }

    private void take(Subject subject, FormulaScan scan, boolean hasFailed) {
      if (scan.isOver()) {
        exact.put(subject.view.id(), scan.failing());
        note(subject, scan);
        spent += scan.cost();
      } else if (hasFailed || result.isDone() || spent + scan.cost() > GROUPS_PER_ASKER) {
        // A view that has just grown must not use up the share of the small ones after it.
        subject.cost = Math.max(subject.cost, scan.cost());
        large.add(subject);
      } else {
        var _ =
            scan.step(snapshot)
                .whenCompleteAsync(
                    (_, failure) -> take(subject, scan, failure != null), loop.get());
        return;
      }
      later(this::next);
    }
  }

  /** Returns the views whose formulas can fail, and forgets those that are gone. */
  private List<Subject> subjectsOf(Catalog catalog) {
    Catalog present = newest.get().catalog();
    subjects.keySet().removeIf(id -> present.find(id).isEmpty());
    known.keySet().retainAll(subjects.keySet());
    List<Subject> fallible = new ArrayList<>();
    for (Relation relation : catalog.userRelations()) {
      if (relation instanceof Relation.View view
          && !view.building()
          && !view.isIndex()
          && !SkippedRows.areKept(view)) {
        Subject subject =
            subjects.compute(
                view.id(),
                (_, old) ->
                    old != null && old.view.equals(view) ? old : new Subject(view, catalog));
        if (subject.layout.hasFallibleFormulas()) {
          fallible.add(subject);
        } else {
          known.put(view.id(), 0L);
        }
      }
    }
    return fallible;
  }

  /** A new view does not wait for the end of a rest. */
  private void sweepIfDue(List<Subject> large) {
    boolean isRested = clock.nanos() - restEndNanos >= 0;
    Queue<Subject> due = new ArrayDeque<>(large);
    due.removeIf(subject -> subject.wasSwept && !isRested);
    if (!isSweeping && !due.isEmpty()) {
      isSweeping = true;
      sweep(due, clock.nanos());
    }
  }

  private void sweep(Queue<Subject> due, long sinceNanos) {
    Subject subject = due.poll();
    if (subject == null) {
      isSweeping = false;
      long now = clock.nanos();
      long restNanos = Math.max(0, restEndNanos - now) + REST_FACTOR * (now - sinceNanos);
      restEndNanos = now + Math.min(restNanos, LONGEST_REST_NANOS);
      return;
    }
    subject.wasSwept = true;
    CompletableFuture<Void> ended = new CompletableFuture<>();
    var _ = ended.thenRunAsync(() -> sweep(due, sinceNanos), loop.get());
    sweep(subject, new FormulaScan(subject.layout, subject.catalog, newest.get()), ended);
  }

  /** Each step reads the newest epoch, since to hold one would make every write dearer. */
  private void sweep(Subject subject, FormulaScan scan, CompletableFuture<Void> ended) {
    if (scan.isOver()) {
      note(subject, scan);
      ended.complete(null);
      return;
    }
    var _ =
        scan.step(newest.get())
            .thenRunAsync(() -> sweep(subject, scan, ended), loop.get())
            .exceptionally(_ -> {
              ended.complete(null);
              return null;
            });
  }

  private void note(Subject subject, FormulaScan scan) {
    subject.cost = scan.cost();
    known.put(subject.view.id(), scan.failing());
  }
}
