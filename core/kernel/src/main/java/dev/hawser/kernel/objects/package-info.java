/**
 * What the kernel knows of objects: their fields, the writes that transactions make, and the changes that those become
 * in a share's log. Clients and stores run the same code, so a transaction reads its own writes as they will commit.
 */
@NullMarked
package dev.hawser.kernel.objects;

import org.jspecify.annotations.NullMarked;
