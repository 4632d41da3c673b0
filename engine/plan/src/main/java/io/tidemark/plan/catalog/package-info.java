/** The catalog: relations, their options, builds, and the bound statements that refer to them. */
@NullMarked
package io.tidemark.plan.catalog;

import org.jspecify.annotations.NullMarked;
