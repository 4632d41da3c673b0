package io.tidemark.query.planning;

import io.tidemark.plan.Rel;
import io.tidemark.query.read.KeySpan;
import org.jspecify.annotations.Nullable;

/** A way to read a chain from every shard that has rows of it. */
record ScanAccess(ScanChain chain, KeySpan span) {
  /** Chooses between the relation and its indexes. The sort is the one right above the chain. */
  static ScanAccess best(ScanChain chain, Rel.@Nullable Sort sort) {
    // Merging shards' rows pays only if it stops early.
    Rel.Sort limited = sort == null || sort.limit() == null ? null : sort;
    ScanAccess chosen =
        chain
            .variants()
            .map(variant -> new ScanAccess(variant, KeySpans.of(variant, 0, limited)))
            .reduce(
                (best, next) -> KeySpans.merit(next.span) > KeySpans.merit(best.span) ? next : best)
            .orElseThrow();
    return KeySpans.merit(chosen.span) > 0
        ? chosen
        : new ScanAccess(chain, KeySpans.skipping(chain));
  }
}
