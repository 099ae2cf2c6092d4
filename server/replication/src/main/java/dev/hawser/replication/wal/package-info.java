/** The write-ahead log, which all the replicas of a server share. Its bytes are laid out in docs/disk-format.md. */
@NullMarked
package dev.hawser.replication.wal;

import org.jspecify.annotations.NullMarked;
