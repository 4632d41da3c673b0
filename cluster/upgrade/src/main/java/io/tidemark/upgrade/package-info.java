/** Migrates what earlier releases have stored, once. No other module knows how. */
@NullMarked
package io.tidemark.upgrade;

import org.jspecify.annotations.NullMarked;
