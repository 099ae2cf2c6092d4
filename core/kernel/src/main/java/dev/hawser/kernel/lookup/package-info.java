/** What is asked of a share that is not open, and what comes back. */
@NullMarked
package dev.hawser.kernel.lookup;

import org.jspecify.annotations.NullMarked;
