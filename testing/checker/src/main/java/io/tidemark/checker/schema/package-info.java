/** The tables, events and queries that the workload and the checks agree on. */
@NullMarked
package io.tidemark.checker.schema;

import org.jspecify.annotations.NullMarked;
