/** What a transaction asks of the cluster, and the reasons that it can be given for a no. */
@NullMarked
package dev.hawser.kernel.commit;

import org.jspecify.annotations.NullMarked;
