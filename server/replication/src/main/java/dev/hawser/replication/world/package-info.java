/** The part of the world that only servers are handed: their disk, and each other. */
@NullMarked
package dev.hawser.replication.world;

import org.jspecify.annotations.NullMarked;
