package io.tidemark.plan.catalog;

import io.tidemark.types.SqlException;
import io.tidemark.types.SqlState;
import java.util.Locale;

/** What statements call a relation. */
public enum ObjectKind {
  SOURCE,
  TABLE,
  MATERIALIZED_VIEW,
  VIEW,
  INDEX,
  SINK,
  FUNCTION;

  public static ObjectKind of(Relation relation) {
    return switch (relation) {
      case Relation.Source _ -> SOURCE;
      case Relation.Table _, Relation.SourceTable _, Relation.Virtual _ -> TABLE;
      case Relation.View view ->
          switch (view.purpose()) {
            case ViewPurpose.Materialized _ -> MATERIALIZED_VIEW;
            case ViewPurpose.Index _ -> INDEX;
            case ViewPurpose.Sending _ -> SINK;
          };
      case Relation.PlainView _ -> VIEW;
      case Relation.SqlFunction _ -> FUNCTION;
    };
  }

  public String keywords() {
    return name().replace('_', ' ');
  }

  public String noun() {
    return keywords().toLowerCase(Locale.ROOT);
  }

  /** Fails unless the relation is of this kind. */
  public void require(Relation relation) {
    if (of(relation) != this) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "\"%s\" is not %s %s".formatted(relation.name(), this == INDEX ? "an" : "a", noun()));
    }
  }
}
