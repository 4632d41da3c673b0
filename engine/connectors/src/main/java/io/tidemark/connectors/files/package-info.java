/** Parquet files as a source, and COPY from and to them. */
@NullMarked
package io.tidemark.connectors.files;

import org.jspecify.annotations.NullMarked;
