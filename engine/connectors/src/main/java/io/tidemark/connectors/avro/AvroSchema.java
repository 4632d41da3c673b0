package io.tidemark.connectors.avro;

import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A schema in which each field of the row has all its other names as aliases.
 *
 * @param reasonToStop why the source must stop before a value of it, or null
 */
public record AvroSchema(Schema root, @Nullable String reasonToStop) {}
