/** What a gateway lets its sessions have of its time and memory. */
@NullMarked
package io.tidemark.gateway.admission;

import org.jspecify.annotations.NullMarked;
