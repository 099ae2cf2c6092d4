/**
 * A world for the shipped code to run in: loops, clocks, a network and disks, all on one thread and from one seed. It
 * does whatever the contracts of {@code Loop}, {@code Link}, {@code Mesh} and {@code Disk} allow, and knows nothing else
 * of Hawser.
 */
@NullMarked
package dev.hawser.simulation.world;

import org.jspecify.annotations.NullMarked;
