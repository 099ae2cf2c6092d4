/** Runs the client processes, resolves what they leave unknown, and demands that the cluster recovers. */
@NullMarked
package dev.hawser.torture.referee;

import org.jspecify.annotations.NullMarked;
