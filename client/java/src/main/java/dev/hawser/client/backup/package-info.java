/** Copies shares as of one moment and follows their history, for backups and exports. The command line gives it files, and the simulation memory. */
@NullMarked
package dev.hawser.client.backup;

import org.jspecify.annotations.NullMarked;
