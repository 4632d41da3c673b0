/** What the engine knows of sources that follow the tables of another database. */
@NullMarked
package io.tidemark.plan.upstream;

import org.jspecify.annotations.NullMarked;
