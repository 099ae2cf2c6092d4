/** Updates that a leader computes: their language, its evaluation, and the values that they return. */
@NullMarked
package dev.hawser.kernel.compute;

import org.jspecify.annotations.NullMarked;
