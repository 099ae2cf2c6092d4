/** What a replicated log is made of, in memory, on the wire and on disk. */
@NullMarked
package dev.hawser.replication.log;

import org.jspecify.annotations.NullMarked;
