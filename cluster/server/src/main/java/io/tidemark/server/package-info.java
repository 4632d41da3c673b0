/** The node process and the command line. */
@NullMarked
package io.tidemark.server;

import org.jspecify.annotations.NullMarked;
