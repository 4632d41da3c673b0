/**
 * Keeps the last record of each key of an upsert source, and repairs what change capture repeats or
 * leaves out.
 */
@NullMarked
package io.tidemark.dataflow.upsert;

import org.jspecify.annotations.NullMarked;
