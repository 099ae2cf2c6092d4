/**
 * The only package that knows MicroRaft, which it uses through its public interfaces alone. docs/replication.md says
 * what the library decides, and what we do around it.
 */
@NullMarked
package dev.hawser.replication.raft;

import org.jspecify.annotations.NullMarked;
