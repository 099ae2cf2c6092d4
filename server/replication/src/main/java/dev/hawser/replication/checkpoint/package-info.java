/** Checkpoint files, which are written, read and copied on the background loop, a small step at a time. */
@NullMarked
package dev.hawser.replication.checkpoint;

import org.jspecify.annotations.NullMarked;
