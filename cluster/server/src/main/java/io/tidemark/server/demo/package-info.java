/** The Marrowgate demo. */
@NullMarked
package io.tidemark.server.demo;

import org.jspecify.annotations.NullMarked;
