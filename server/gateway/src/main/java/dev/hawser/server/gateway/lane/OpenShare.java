package dev.hawser.server.gateway.lane;

import dev.hawser.kernel.wire.Problem;
import dev.hawser.server.directory.ShareEntry;
import dev.hawser.server.gateway.hub.ShareTap;

/** A share that a session holds, with the session's right to it. */
public record OpenShare(ShareEntry entry, ShareTap tap, boolean writable, boolean forAnOperator, boolean needsObjects)
        implements UsedShare {
    @Override
    public int group() {
        return tap.progress().group();
    }

    /** Ends the session's hold. */
    public void release() {
        if (!forAnOperator) {
            tap.countApplications(-1);
        }
        tap.release(needsObjects);
    }

    /** Says that its copy does not fit. Room may come free, and another gateway may have some. */
    public Problem lackOfRoom() {
        return new Problem(
                Problem.Code.OVERLOADED,
                "the gateway has no memory left for a copy of '" + entry.name()
                        + "'; raise its 'memory', or add gateways");
    }
}
