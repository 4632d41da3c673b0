/** Keeps a topic's records in an object store, and reads them back. See docs/history.md. */
@NullMarked
package io.tidemark.connectors.archive;

import org.jspecify.annotations.NullMarked;
