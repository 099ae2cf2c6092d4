/**
 * A running replica. Its {@code Participant} routes messages and ticks to its parts, each of
 * which does one job on the replica's loop. docs/replication.md tells how they fit.
 */
@NullMarked
package dev.hawser.replication.replica;

import org.jspecify.annotations.NullMarked;
