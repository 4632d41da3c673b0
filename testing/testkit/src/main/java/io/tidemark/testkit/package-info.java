/** Starts real brokers, databases and clusters for tests and benchmarks. */
@NullMarked
package io.tidemark.testkit;

import org.jspecify.annotations.NullMarked;
