/** The files by which nodes know each other, and clients know them. */
@NullMarked
package io.tidemark.server.credentials;

import org.jspecify.annotations.NullMarked;
