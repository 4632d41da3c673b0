/** Nexmark's events and queries, checked against PostgreSQL. */
@NullMarked
package io.tidemark.bench.nexmark;

import org.jspecify.annotations.NullMarked;
