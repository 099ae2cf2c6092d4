/**
 * The world that protocol code is handed: time, randomness and connections. Real processes implement it over Netty and
 * the simulation over one seeded thread, so both run the same protocol code.
 */
@NullMarked
package dev.hawser.kernel.runtime;

import org.jspecify.annotations.NullMarked;
