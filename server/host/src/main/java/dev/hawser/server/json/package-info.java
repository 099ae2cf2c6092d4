/** The JSON that loses no type, which {@code docs/import-export.md} specifies. It needs only the kernel, so servers and commands can both use it. */
@NullMarked
package dev.hawser.server.json;

import org.jspecify.annotations.NullMarked;
