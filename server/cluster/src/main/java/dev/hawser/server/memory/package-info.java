/** What bounds the use of a server's heap, by work in progress and by data. */
@NullMarked
package dev.hawser.server.memory;

import org.jspecify.annotations.NullMarked;
