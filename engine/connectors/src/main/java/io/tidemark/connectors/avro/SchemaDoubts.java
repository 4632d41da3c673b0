package io.tidemark.connectors.avro;

import io.tidemark.connectors.decoding.ArrayFields;

/**
 * Where a connector may have lost values in the rows of one schema.
 *
 * @param hasDefaults whether a column's field has a default that may stand for a NULL
 */
public record SchemaDoubts(boolean hasDefaults, ArrayFields arrays) {}
