/** Runs the tests of all modules side by side. {@link io.tidemark.runner.Runner} is the entry. */
@NullMarked
package io.tidemark.runner;

import org.jspecify.annotations.NullMarked;
