/**
 * The encoding of single values, which {@code docs/object-format.md} specifies: a tag byte, then a payload that runs to the end.
 * Equal values always give equal bytes, because servers compare them for guards without understanding them.
 */
@NullMarked
package dev.hawser.kernel.values;

import org.jspecify.annotations.NullMarked;
