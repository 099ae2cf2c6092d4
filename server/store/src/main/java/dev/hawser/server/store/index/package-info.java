/** The indexes that a replica keeps in memory. They are made from its objects, and are neither logged nor in checkpoints. */
@NullMarked
package dev.hawser.server.store.index;

import org.jspecify.annotations.NullMarked;
