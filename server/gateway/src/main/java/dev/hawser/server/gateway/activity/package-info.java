/** Counts who has done what in the last minute, for {@code hawser top}, in a bounded amount of memory. */
@NullMarked
package dev.hawser.server.gateway.activity;

import org.jspecify.annotations.NullMarked;
