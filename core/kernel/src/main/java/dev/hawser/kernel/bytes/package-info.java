/** The primitives of every wire and disk format. */
@NullMarked
package dev.hawser.kernel.bytes;

import org.jspecify.annotations.NullMarked;
