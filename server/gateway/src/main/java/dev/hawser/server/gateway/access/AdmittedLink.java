package dev.hawser.server.gateway.access;

import dev.hawser.kernel.runtime.Link;

/** The gateway's end of a link, for a caller in the same process. */
public interface AdmittedLink extends Link.Listener {
    /** Checks the session's token now, and tells whether the link is still open after that. Call it on the lane's loop. */
    boolean isStillAdmitted();
}
