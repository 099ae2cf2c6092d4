/** The messages between a process and its gateway. {@code docs/wire-format.md} describes them for other languages. */
@NullMarked
package dev.hawser.kernel.wire;

import org.jspecify.annotations.NullMarked;
