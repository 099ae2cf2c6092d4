/** A server's own copy of the directory: how it is kept on disk, and passed between servers with their heartbeats. */
@NullMarked
package dev.hawser.server.directory.copy;

import org.jspecify.annotations.NullMarked;
