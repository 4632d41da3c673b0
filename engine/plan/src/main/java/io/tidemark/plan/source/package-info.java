/** What is known of a source's events and of its log's history, whichever connector reads it. */
@NullMarked
package io.tidemark.plan.source;

import org.jspecify.annotations.NullMarked;
