/** Runs a node's code on made-up work, so that Java has compiled it when the real work comes. */
@NullMarked
package io.tidemark.server.warmup;

import org.jspecify.annotations.NullMarked;
