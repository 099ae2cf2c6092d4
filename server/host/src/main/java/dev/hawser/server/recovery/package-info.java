/** Founds a new cluster from the data folders of one that cannot go on. No server runs meanwhile, and every call blocks. */
@NullMarked
package dev.hawser.server.recovery;

import org.jspecify.annotations.NullMarked;
