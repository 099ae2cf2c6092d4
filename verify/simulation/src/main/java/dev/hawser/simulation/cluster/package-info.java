/** Hawser's own servers and clients, assembled in the simulated world, with handles to do them harm. */
@NullMarked
package dev.hawser.simulation.cluster;

import org.jspecify.annotations.NullMarked;
