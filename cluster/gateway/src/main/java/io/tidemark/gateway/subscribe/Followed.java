package io.tidemark.gateway.subscribe;

import io.tidemark.expression.function.Functions;
import io.tidemark.gateway.planning.Plan;
import io.tidemark.plan.Catalog;
import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.plan.Relation;
import io.tidemark.plan.Rels;
import io.tidemark.plan.Statement;
import io.tidemark.query.Cursor;
import io.tidemark.query.QueryContext;
import io.tidemark.query.ShardAccess;
import io.tidemark.query.planning.PreparedQuery;
import io.tidemark.router.Snapshot;
import io.tidemark.sql.ParsedStatement;
import io.tidemark.types.SqlType;
import io.tidemark.types.Vector;
import io.tidemark.types.text.Zone;
import java.util.List;

/** A query with its parameters, as it is planned for some range of epochs. */
record Followed(Planned planned, Vector[] parameters) {
  /**
   * The part that is the same whatever the parameters.
   *
   * @param indexes those that it may read
   * @param linear whether each stored row adds to the result on its own, and the same at any epoch
   */
  record Planned(
      Statement.Query bound, PreparedQuery query, List<Relation.View> indexes, boolean linear) {
    static Planned of(String sql, List<SqlType> parameterTypes, Zone zone, Catalog catalog) {
      Statement.Query bound =
          (Statement.Query)
              ParsedStatement.parseAll(sql)
                  .getFirst()
                  .bind(catalog, parameterTypes, zone)
                  .statement();
      PreparedQuery query = Plan.prepareForAnyUser(bound, parameterTypes.size(), catalog);
      return new Planned(
          bound,
          query,
          query.reads().stream().flatMap(id -> catalog.indexesOf(id).stream()).toList(),
          isChain(bound.plan(), catalog)
              && Rels.expressions(bound.plan()).stream().noneMatch(Planned::varies));
    }

    private static boolean isChain(Rel plan, Catalog catalog) {
      return switch (plan) {
        case Rel.Filter _, Rel.Project _ -> isChain(plan.inputs().getFirst(), catalog);
        case Rel.Scan scan -> !(catalog.get(scan.relation()) instanceof Relation.Virtual);
        default -> false;
      };
    }

    private static boolean varies(Expr expr) {
      return (expr instanceof Expr.Call call && Functions.isVolatile(call.function()))
          || expr.children().stream().anyMatch(Planned::varies);
    }

    /** Returns whether it can go on, given how another catalog would have it. */
    boolean suits(Planned other, Catalog catalog) {
      return bound.equals(other.bound)
          && indexes.stream().allMatch(index -> catalog.find(index.id()).isPresent());
    }
  }

  List<SqlType> types() {
    return planned.bound.plan().types();
  }

  Cursor open(Snapshot epoch, ShardAccess shards) {
    return planned.query.open(
        new QueryContext(
            parameters, shards, epoch.epoch(), epoch.timeMicros(), epoch.errors(), epoch::rows));
  }
}
