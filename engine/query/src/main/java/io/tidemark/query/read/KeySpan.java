package io.tidemark.query.read;

import io.tidemark.plan.Expr;
import io.tidemark.plan.Rel;
import io.tidemark.types.codec.Field;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stretch of keys that a read needs, in each shard or under each prefix. It may take in more
 * than that, so the conditions and the limit that it comes from must still be applied.
 *
 * @param skipped the key columns between the prefix and the bounded one, which may have any values
 * @param bounds on the key column that follows those
 * @param cut an ORDER BY that the keys follow, so that only as many rows matter as it lets through
 * @param backward whether they follow it from the last to the first
 */
public record KeySpan(
    List<Field> skipped, @Nullable Bounds bounds, Rel.@Nullable Sort cut, boolean backward) {
  public static final KeySpan ALL = new KeySpan(List.of(), null, null, false);

  /** The least and the greatest wanted value of a column. */
  public record Bounds(Field column, @Nullable Bound least, @Nullable Bound greatest) {}

  /** Values that read no columns, of which the one that lets most keys through counts. */
  public record Bound(List<Expr> values, boolean inclusive) {}
}
