/** Where queries keep the rows that their memory cannot hold, and the threads that work on them. */
@NullMarked
package io.tidemark.query.spill;

import org.jspecify.annotations.NullMarked;
