/** Keys, their ranges, and the ordered map that clients, gateways and stores all keep their objects in. */
@NullMarked
package dev.hawser.kernel.keys;

import org.jspecify.annotations.NullMarked;
