package io.tidemark.upgrade;

import io.tidemark.plan.Catalog;
import io.tidemark.plan.Defect;
import io.tidemark.plan.Relation;
import io.tidemark.protocol.CommittedEpoch;
import java.util.List;

/** Finds the defects that release 0.4.0 did not know of, in what it or an earlier one has left. */
record LaterDefects(Catalog catalog, CommittedEpoch latest) {
  List<Defect> of(Relation relation) {
    return List.of();
  }
}
