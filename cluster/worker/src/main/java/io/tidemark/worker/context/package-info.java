/** What the parts of a worker share during one generation. */
@NullMarked
package io.tidemark.worker.context;

import org.jspecify.annotations.NullMarked;
