/** Turns users' writes into requests, and applies those to the tables. */
@NullMarked
package io.tidemark.query.write;

import org.jspecify.annotations.NullMarked;
