/** What a worker tells the coordinators, and the way there and back. */
@NullMarked
package io.tidemark.worker.status;

import org.jspecify.annotations.NullMarked;
