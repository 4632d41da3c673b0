/** Fuzz targets. Each takes any bytes, and throws if a parser does worse than refuse them. */
@NullMarked
package io.tidemark.fuzz;

import org.jspecify.annotations.NullMarked;
