/** A client's settings, transaction and epoch. A session runs on one event loop. */
@NullMarked
package io.tidemark.gateway.session;

import org.jspecify.annotations.NullMarked;
