/** The real network, on Netty. */
@NullMarked
package io.tidemark.runtime.net;

import org.jspecify.annotations.NullMarked;
