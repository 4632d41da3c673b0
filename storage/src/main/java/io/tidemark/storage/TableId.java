package io.tidemark.storage;

import io.tidemark.types.RelationId;

/**
 * One table of a shard: a map from byte keys to byte values.
 *
 * @param part tells apart the tables that one relation keeps, such as its operators' state
 * @param ordered whether scans go by key order and can be limited to a range, which costs more for
 *     each key that is added or removed
 */
public record TableId(RelationId relation, int part, boolean ordered) {}
