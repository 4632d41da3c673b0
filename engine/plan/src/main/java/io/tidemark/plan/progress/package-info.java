/**
 * What each connector keeps in commit records, tells its readers and hears from them. The engine
 * only carries it.
 */
@NullMarked
package io.tidemark.plan.progress;

import org.jspecify.annotations.NullMarked;
