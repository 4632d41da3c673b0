package io.tidemark.coordinator.state;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.access.AuditEvent;
import io.tidemark.plan.catalog.Build;
import io.tidemark.plan.catalog.Catalog;
import io.tidemark.protocol.Command;
import io.tidemark.protocol.Outcome;
import io.tidemark.protocol.RequestId;
import io.tidemark.types.NodeId;
import io.tidemark.types.RelationId;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** A {@link CatalogChange} in the making. The state that it starts from stays as it is. */
public final class CatalogDraft {
  private final ClusterState state;
  private final List<Catalog> catalogs = new ArrayList<>();
  private final SortedMap<RelationId, CommitLogRecord.Submitted> builds;
  private final SortedSet<RelationId> stoppedSources;
  private final List<CatalogChange.Answer> answers = new ArrayList<>();
  private long withheldUntil;
  private final List<AuditEvent> audited = new ArrayList<>();

  public CatalogDraft(ClusterState state) {
    this.state = state;
    catalogs.add(state.history().newestCatalog());
    builds = new TreeMap<>(state.builds());
    stoppedSources = new TreeSet<>(state.stoppedSources().keySet());
  }

  public Catalog catalog() {
    return catalogs.getLast();
  }

  public void define(Catalog next) {
    if (next.version() != catalog().version()) {
      catalogs.add(next);
    }
  }

  /** Returns the request behind each build, in a map that the caller may change. */
  public SortedMap<RelationId, CommitLogRecord.Submitted> builds() {
    return builds;
  }

  public CommitLogRecord.Submitted requestOf(Build build) {
    return requireNonNull(builds.get(build.id()));
  }

  /** Returns the stopped sources, in a set from which the caller may remove some. */
  public SortedSet<RelationId> stoppedSources() {
    return stoppedSources;
  }

  /** Has no further epoch served until one has the present catalog. */
  public void withhold() {
    withheldUntil = catalog().version();
  }

  public void answer(CommitLogRecord.Submitted request, Outcome outcome) {
    answer(request.gateway(), request.id(), outcome);
    if (outcome instanceof Outcome.Failed failed) {
      audit(request, failed.state().code());
    } else if (outcome instanceof Outcome.Done && !builds.containsValue(request)) {
      // While its build lasts, a transaction has yet to hear of its writes.
      audit(request, AuditEvent.DONE);
    }
  }

  /** Notes what has become of a request for DDL, right after it has made the present catalog. */
  void audit(CommitLogRecord.Submitted request, String outcome) {
    if (request.command() instanceof Command.Define command) {
      audited.addAll(
          DdlAudit.of(command, outcome, catalogs.get(Math.max(0, catalogs.size() - 2)), catalog()));
    }
  }

  public void answer(NodeId gateway, RequestId id, Outcome outcome) {
    answers.add(new CatalogChange.Answer(gateway, id, outcome));
  }

  /** Returns the change that leads straight to the present catalog. */
  CatalogChange change() {
    return through(catalogs.size() == 1 ? catalogs : List.of(catalogs.getFirst(), catalog()));
  }

  /** Returns a change that also has the catalogs on the way there. */
  public CatalogChange changeInSteps() {
    return through(catalogs);
  }

  private CatalogChange through(List<Catalog> path) {
    SortedMap<RelationId, CommitLogRecord.Submitted> begun = new TreeMap<>(builds);
    begun.entrySet().removeIf(build -> build.getValue().equals(state.builds().get(build.getKey())));
    return new CatalogChange(
        path.getFirst().version(),
        CatalogDelta.along(path),
        withheldUntil,
        begun,
        state.builds().keySet().stream().filter(id -> !builds.containsKey(id)).toList(),
        state.stoppedSources().keySet().stream()
            .filter(id -> !stoppedSources.contains(id))
            .toList(),
        List.copyOf(answers),
        List.copyOf(audited),
        OwedSlot.between(path.getFirst(), path.getLast(), state.history().latest()));
  }
}
