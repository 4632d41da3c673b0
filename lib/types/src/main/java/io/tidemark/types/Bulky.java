package io.tidemark.types;

/**
 * A record that never changes, can be large, and is sent again and again. All messages on their way
 * share its bytes, and all that a node has received share one copy of it.
 */
public interface Bulky {}
