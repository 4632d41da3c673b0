/** Times a view's replacement over a history in which one partition is hot. */
@NullMarked
package io.tidemark.bench.replace;

import org.jspecify.annotations.NullMarked;
