/** Moves objects between files and a cluster that is in use: export, import, and the writes of a restore of single shares. */
@NullMarked
package dev.hawser.cli.transfer;

import org.jspecify.annotations.NullMarked;
