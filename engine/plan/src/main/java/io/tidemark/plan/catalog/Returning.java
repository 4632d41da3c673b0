package io.tidemark.plan.catalog;

import io.tidemark.plan.Expr;
import io.tidemark.types.Column;
import java.util.List;

/** What a write tells its client of each row that it adds, changes or deletes. */
public record Returning(List<Expr> values, List<Column> columns) {}
