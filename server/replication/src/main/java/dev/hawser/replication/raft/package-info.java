/**
 * The only package that knows MicroRaft. It reaches into the library's {@code impl} classes, so the library's version
 * is pinned. The reasons are in journal/raft-library.md.
 */
@NullMarked
package dev.hawser.replication.raft;

import org.jspecify.annotations.NullMarked;
