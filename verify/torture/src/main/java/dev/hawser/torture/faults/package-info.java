/** Which faults strike a local cluster and its clients, and when. {@link dev.hawser.rig} has the means to make them. */
@NullMarked
package dev.hawser.torture.faults;

import org.jspecify.annotations.NullMarked;
