/** The shared collections, as handles that turn typed calls into reads and writes of keys. They hold no shared data. */
@NullMarked
package dev.hawser.client.collections;

import org.jspecify.annotations.NullMarked;
