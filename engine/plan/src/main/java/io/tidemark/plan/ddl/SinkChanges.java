package io.tidemark.plan.ddl;

import static java.util.Objects.requireNonNull;

import io.tidemark.plan.catalog.Catalog;
import io.tidemark.plan.catalog.Relation;
import io.tidemark.plan.catalog.Sink;
import io.tidemark.plan.catalog.Statement;
import java.util.List;

/** Applies what DDL does to sinks alone. */
final class SinkChanges {
  private SinkChanges() {}

  static Catalog alter(Catalog catalog, Statement.AlterSink alter) {
    Relation.View view =
        (Relation.View) CatalogChanges.require(catalog, alter.name(), Statement.ObjectKind.SINK);
    CatalogChanges.refuseIfBeingReplaced(catalog, List.of(view.id()));
    Sink sink = Sink.of(view);
    Sink altered =
        switch (alter.action()) {
          case PAUSE -> sink.pausing();
          case RESUME -> sink.resuming();
          case SET -> {
            // The options were checked as a whole, so they are not merged with another session's.
            if (!sink.writtenOptions()
                .equals(Sink.of(requireNonNull(alter.earlier())).writtenOptions())) {
              throw CatalogChanges.changedMeanwhile(view);
            }
            yield sink.changed(alter.changes());
          }
        };
    return catalog.updating(view.withOptions(altered.options()));
  }

  /** Fails if a sink was altered after its next version had been made from it. */
  static void requireUnaltered(Catalog catalog, Statement.Replace replace) {
    for (int i = 0; i < replace.replaced().size(); i++) {
      if (catalog.get(replace.replaced().get(i)) instanceof Relation.View old
          && old.isSink()
          && !old.options().equals(((Relation.View) replace.versions().get(i)).options())) {
        throw CatalogChanges.changedMeanwhile(old);
      }
    }
  }
}
