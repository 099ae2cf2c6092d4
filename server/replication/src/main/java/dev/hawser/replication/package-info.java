/** Replicated logs. This package is all that the rest of the server knows of Raft, the log files and checkpoints. */
@NullMarked
package dev.hawser.replication;

import org.jspecify.annotations.NullMarked;
