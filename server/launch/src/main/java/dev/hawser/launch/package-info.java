/** Starts clusters of real server processes on one machine, and does to them what the world does. */
@NullMarked
package dev.hawser.launch;

import org.jspecify.annotations.NullMarked;
