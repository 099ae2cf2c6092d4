/** Reads and seeds the logs in a data folder on which no server runs. Every call blocks. */
@NullMarked
package dev.hawser.replication.offline;

import org.jspecify.annotations.NullMarked;
