package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.ObjectKind;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Statement;
import java.util.List;

/** Applies what DDL does to sinks alone. */
final class SinkChanges {
  private SinkChanges() {}

  static Catalog alter(Catalog catalog, Statement.AlterSink alter) {
    Relation.View view = (Relation.View) Targets.require(catalog, alter.name(), ObjectKind.SINK);
    Targets.refuseIfBeingReplaced(catalog, List.of(view.id()));
    Sink sink = Sink.of(view);
    return catalog.updating(
        switch (alter.action()) {
          case PAUSE -> view.withPurpose(sink.sending().pausing());
          case RESUME -> view.withPurpose(sink.sending().resuming());
          case SET -> {
            // The options were checked as a whole, so they are not merged with another session's.
            if (!sink.options().equals(requireNonNull(alter.earlier()).options())) {
              throw Targets.changedMeanwhile(view);
            }
            yield view.withOptions(sink.changed(alter.changes()).options());
          }
        });
  }

  /** Fails if a sink was altered after its next version had been made from it. */
  static void requireUnaltered(Catalog catalog, Statement.Replace replace) {
    for (int i = 0; i < replace.replaced().size(); i++) {
      Relation old = catalog.get(replace.replaced().get(i));
      if (old.isSink()
          && replace.versions().get(i) instanceof Relation.View next
          && !(Sink.of(old).options().equals(next.options())
              && Sink.of(old).sending().equals(next.purpose()))) {
        throw Targets.changedMeanwhile(old);
      }
    }
  }
}
