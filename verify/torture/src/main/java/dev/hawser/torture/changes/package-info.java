/** What an operator does to a cluster's machines during a run, and what must come of it. */
@NullMarked
package dev.hawser.torture.changes;

import org.jspecify.annotations.NullMarked;
