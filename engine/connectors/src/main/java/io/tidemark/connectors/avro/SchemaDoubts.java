package io.tidemark.connectors.avro;

import io.tidemark.connectors.decoding.ArrayFields;

/**
 * Where a connector may have lost values in the rows of one schema.
 *
 * @param hasDefaults whether a column's field has a default that may stand for a NULL
 * @param hasDoubtedStrings whether one may be a string with two readings
 * @param hasAddedFields whether a field is named as those are that Debezium adds to a row
 */
public record SchemaDoubts(
    boolean hasDefaults, boolean hasDoubtedStrings, boolean hasAddedFields, ArrayFields arrays) {}
