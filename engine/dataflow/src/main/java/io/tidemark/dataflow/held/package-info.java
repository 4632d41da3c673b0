/** What an operator keeps while its view is suspended, so that it can go on without history. */
@NullMarked
package io.tidemark.dataflow.held;

import org.jspecify.annotations.NullMarked;
