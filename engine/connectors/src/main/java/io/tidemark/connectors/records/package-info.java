/**
 * Turns records with a key, a value and headers into rows, in each format. Nothing here needs a
 * broker.
 */
@NullMarked
package io.tidemark.connectors.records;

import org.jspecify.annotations.NullMarked;
