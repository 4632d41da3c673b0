/** Writes and reads Parquet column by column, with Apache's library and without Hadoop. */
@NullMarked
package io.tidemark.connectors.parquet;

import org.jspecify.annotations.NullMarked;
