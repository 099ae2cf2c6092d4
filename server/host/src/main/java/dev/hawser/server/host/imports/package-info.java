/** The notes that imports keep in shares, and how the servers end an import that its command has abandoned. */
@NullMarked
package dev.hawser.server.host.imports;

import org.jspecify.annotations.NullMarked;
